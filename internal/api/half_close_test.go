package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyACallerThatClosesAtOnceIsWaitedFor(t *testing.T) {
	for closesAfter, want := range map[time.Duration]time.Duration{0: halfClosePatience, HalfCloseWithin: 0} {
		synctest.Test(t, func(t *testing.T) {
			request, hangUp := context.WithCancel(t.Context())
			ctx, cancel := outlastHalfClose(request)
			defer cancel()
			time.Sleep(closesAfter)
			hangUp()
			closed := time.Now()
			<-ctx.Done()
			if waited := time.Since(closed); waited != want {
				t.Errorf("a caller that closed after %v was waited for %v; want %v", closesAfter, waited, want)
			}
		})
	}
}
