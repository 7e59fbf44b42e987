// Package faulty gives a real process a clock that a test can stop, slow and step, and a disk
// that forgets what was not synced. DeadNeighbours gives a test a subnet of dead machines. It needs Linux, but no root.
//
// The product has no switch for any of this, and does not import this package. Build compiles the
// product through an overlay, in which each call that reads a clock or syncs a file comes here
// instead. So the faults lie below all of the product's code: a sync that someone removes never
// arrives here, and a lease that is timed with the wrong clock gets the wrong clock.
//
// A Machine is a directory that the test and the process share. Its name reaches the process in
// the environment, so the machine's clock and disk outlive any one process.
//
// Go's timers, and the monotonic reading inside a time.Time, stay on real time. A timer that fires
// early by the machine's clock does no harm, because a shell then only asks its core what is due.
package faulty
