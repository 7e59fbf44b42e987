package dial

import (
	"context"
	"testing"
	"time"
)

// In a process that other work keeps busy, each turn lasts as long as the run queue, and a crowd's last would come after minutes.
func TestDialGoesAheadThoughItsTurnNeverComes(t *testing.T) {
	for range cap(turns) {
		turns <- struct{}{}
		defer func() { <-turns }()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	AwaitTurn(ctx)
	if ctx.Err() != nil {
		t.Error("the dial waited for 10 s")
	}
}
