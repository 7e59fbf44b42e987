package server

import "github.com/ledgerline/tso/internal/base/stamp"

// skipToRealTime makes every group skip the values that real time has passed, so that an idle one does not hold back the minimum
// of catalog.Bounds. It returns how far earlier skips are known to have taken them all.
//
// A skip may be told only once a later round is exclusive, because another clone of this server's memory has not made it.
// Until then no further skip is made, and the one before is told again.
func (s *Server) skipToRealTime() (passed stamp.Timestamp) {
	c := &s.current
	//plant:skip-beside-copy value = true
	confirmed := c.exclusive >= c.skippedBefore
	if confirmed {
		c.skippedBefore = c.holder.Next()
	}
	passed = stamp.Max
	for _, p := range c.primariesInOrder() {
		if confirmed {
			p.passed = p.skipped
			//plant:clock-followed-briefly arg1 = 0
			//plant:bounds-without-skip drop
			p.SkipTo(s.realTime())
			//plant:bounds-without-skip value = s.realTime()
			p.skipped = p.Last()
		}
		passed = min(passed, p.passed)
	}
	return passed
}
