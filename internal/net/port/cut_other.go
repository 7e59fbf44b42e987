//go:build !linux

package port

import "context"

// resetAfterCut needs Linux: see cut_linux.go.
func (*Conn) resetAfterCut(context.Context) {}
