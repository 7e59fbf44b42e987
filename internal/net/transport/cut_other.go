//go:build !linux

package transport

// resetAfterCut needs Linux: see cut_linux.go.
func (*Endpoint) resetAfterCut(*inboundConn) {}
