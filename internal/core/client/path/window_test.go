package path

import (
	"testing"
	"time"
)

func TestWindowGrowsToWhatIsNeededOnALevelPathAndFallsBackBehindAQueue(t *testing.T) {
	var p Path
	now := start
	answer := func(replies int, took time.Duration) {
		for range replies {
			now = now.Add(10 * ms)
			p.AdjustWindow(now, took, 40)
		}
	}
	answer(90, 600*ms)
	if p.Window() != 8 {
		t.Errorf("within a second, the window has grown to %d", p.Window())
	}
	answer(500, 600*ms)
	if p.Window() != 40 {
		t.Errorf("on a level path the window is %d; want the 40 that are needed", p.Window())
	}
	answer(1, 800*ms)
	if p.Window() != 8 {
		t.Errorf("behind a queue the window is %d", p.Window())
	}
}
