package client

// A client that hears only slow servers takes the others' silence for an overload, and searches slowly. But those servers may be the only
// ones that its UDP reaches. A member can tell the two apart, and a dial to one adds nothing to any server's queue. So while members
// are silent, the search is slowed only once it has dialled one. If that answers on the stream alone, no overload holds the search back.

// owesMemberADial reports whether a young search has yet to make that dial.
func (c *Core) owesMemberADial() bool {
	silent := !c.store.answered.Within(replyLife, c.now) && !c.config.StreamsOnly
	return silent && c.search.began.Within(pathLife, c.now) && !c.streams.memberDialled.Within(2*pathLife, c.now)
}

// storeShowsBlockedUDP reports whether members have lately answered on a stream, and not in datagrams.
func (c *Core) storeShowsBlockedUDP() bool {
	return c.streams.storeStreams && c.store.answered.Within(pathLife, c.now)
}
