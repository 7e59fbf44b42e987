package share

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestHalfDoneWorkGoesFirstAndThenTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSlots(1)
		release, err := s.Begin(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		var admitted []string
		arrive := func(ctx context.Context, name string, acquire func(context.Context, Party) (func(), error)) {
			go func() {
				if release, err := acquire(ctx, ""); err == nil {
					admitted = append(admitted, name)
					release()
				}
			}()
			synctest.Wait()
		}
		impatient, giveUp := context.WithCancel(t.Context())
		arrive(t.Context(), "old", s.Begin)
		arrive(t.Context(), "first resumed", s.Resume)
		arrive(t.Context(), "second resumed", s.Resume)
		arrive(t.Context(), "new", s.Begin)
		arrive(impatient, "gone", s.Begin)
		giveUp()
		synctest.Wait()

		release()
		synctest.Wait()

		if want := []string{"first resumed", "second resumed", "new", "old"}; !slices.Equal(admitted, want) || s.free != 1 {
			t.Errorf("admitted %q, and %d slots are free; want %q, and 1", admitted, s.free, want)
		}
	})
}

func TestAPartyWithMuchCostlyWorkDelaysAnotherByOnePieceOfIt(t *testing.T) {
	const costly, cheap, cheapPieces = time.Second, time.Millisecond, 20
	synctest.Test(t, func(t *testing.T) {
		s := NewSlots(1)
		work := func(party Party, acquire func(context.Context, Party) (func(), error), cost time.Duration) {
			release, _ := acquire(context.Background(), party)
			time.Sleep(cost)
			release()
		}
		for range 100 {
			go work("greedy", s.Resume, costly)
		}
		synctest.Wait()
		began, done := time.Now(), make(chan struct{})
		for range cheapPieces {
			go func() {
				work("modest", s.Begin, cheap)
				done <- struct{}{}
			}()
		}
		for range cheapPieces {
			<-done
		}
		if took := time.Since(began); took != costly+cheapPieces*cheap {
			t.Errorf("the modest party's work took %v", took)
		}
		time.Sleep(100 * costly)
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.accounts) > 0 {
			t.Errorf("%d idle parties are remembered", len(s.accounts))
		}
	})
}
