package bench

import (
	"fmt"
	"io"
	"time"
)

// logger tells the person watching what a run is doing.
type logger struct {
	out   io.Writer
	began time.Duration
}

func (l logger) printf(format string, args ...any) {
	fmt.Fprintf(l.out, "%5.1fs  %s\n", (Now() - l.began).Seconds(), fmt.Sprintf(format, args...))
}

// follow prints a load's progress once a second, until stop is called.
func (l logger) follow(load *Load) (stop func()) {
	done := make(chan struct{})
	load.TakeProgress() // Forget the clients' first requests.
	go func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-done:
				return
			case <-tick:
				p := load.TakeProgress()
				l.printf("%8d answered  %6d waiting  worst %8.2f ms", p.Answered, p.InFlight, p.Worst.Seconds()*1000)
			}
		}
	}()
	return func() { done <- struct{}{} }
}
