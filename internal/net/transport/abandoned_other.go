//go:build !linux

package transport

import "net"

// abandoned needs Linux: see abandoned_linux.go.
func abandoned(net.Conn) bool { return false }
