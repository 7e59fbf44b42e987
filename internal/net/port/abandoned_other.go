//go:build !linux

package port

import "net"

// Abandoned needs Linux: see abandoned_linux.go.
func Abandoned(net.Conn) bool { return false }
