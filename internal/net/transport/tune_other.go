//go:build !linux

package transport

import (
	"net"
	"time"
)

// tuneLink leaves TCP as it is. Other systems are for development, where a slow recovery from a partition will do.
func tuneLink(int) {}

func tuneConnected(*net.TCPConn) {}

func limitStalls(*net.TCPConn, time.Duration) {}

// progressOf takes a connection to work until it ends.
func progressOf(conn *net.TCPConn) progress { return progress{idle: !hasEnded(conn)} }

func unacknowledgedBytes(net.Conn) int { return 0 }
