package client

const (
	lossesRemembered = 32
	commonLosses     = 0.12
	// lossyPatience is a silence that loss alone seldom explains.
	lossyPatience = 4 * maxBackoff
)

// losses is the share of recent requests that a primary answered only when they were sent again. A dead
// server adds nothing to it. While it is high, a silence is more likely a loss than a death, and the cause
// may be overload: copies to standbys, and their relays, would then keep it up.
type losses float64

func (l *losses) sample(lost int) {
	*l += (losses(lost) - *l) / lossesRemembered
}

func (l losses) common() bool { return l > commonLosses }
