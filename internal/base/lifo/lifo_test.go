package lifo

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
)

func TestHalfDoneWorkGoesFirstAndThenTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		if err := s.Begin(t.Context()); err != nil {
			t.Fatal(err)
		}
		var admitted []string
		arrive := func(ctx context.Context, name string, acquire func(context.Context) error) {
			go func() {
				if err := acquire(ctx); err == nil {
					admitted = append(admitted, name)
					s.Release()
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

		s.Release()
		synctest.Wait()

		if want := []string{"first resumed", "second resumed", "new", "old"}; !slices.Equal(admitted, want) || s.free != 1 {
			t.Errorf("admitted %q, and %d slots are free; want %q, and 1", admitted, s.free, want)
		}
	})
}
