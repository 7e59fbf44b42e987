package server

import "github.com/ledgerline/tso/internal/base/stamp"

// skipToRealTime makes every group skip the values that real time has passed, so that an idle one does not hold back the minimum
// of catalog.Bounds. It returns how far the skip before it took them all, or zero if that cannot be told yet.
//
// A skip may be told only once a later round is exclusive, because another clone of this server's memory has not made it.
func (s *Server) skipToRealTime() (passed stamp.Timestamp) {
	c := &s.current
	//plant:skip-beside-copy cond = false
	if c.exclusive < c.skippedBefore {
		return 0
	}
	passed, c.skippedBefore = stamp.Max, c.holder.Next()
	for _, p := range c.primariesInOrder() {
		passed = min(passed, p.skipped)
		//plant:clock-followed-briefly arg1 = 0
		//plant:bounds-without-skip drop
		p.SkipTo(s.realTime())
		//plant:bounds-without-skip value = s.realTime()
		p.skipped = p.Last()
	}
	return passed
}
