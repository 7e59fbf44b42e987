package main

import "time"

// An advanced tenant falls behind too while the store cannot save, and by more than a call's deadline.
func timeStandsStill(c *cluster) {
	for tenant := uint64(kept); tenant < kept+keptSize-1; tenant++ {
		c.insist(c.leap(tenant))
	}
	sleep(3)
	c.slowDisks(time.Hour, c.members...)
	sleep(18)
	c.mendDisks(c.members...)
	sleep(4)
}
