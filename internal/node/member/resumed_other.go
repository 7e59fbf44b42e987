//go:build !linux

package member

import "log/slog"

// RestartWhenResumed does nothing, since only Linux says that a machine has resumed from a snapshot.
func RestartWhenResumed(*slog.Logger) {}
