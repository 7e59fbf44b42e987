package node

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/tso/internal/core/msg"
)

// awaitLockers returns once so many goroutines are asleep in lockFor.
func awaitLockers(n int) {
	for stacks := make([]byte, 1<<20); ; runtime.Gosched() {
		all := strings.Split(string(stacks[:runtime.Stack(stacks, true)]), "\n\n")
		other := func(stack string) bool {
			return !strings.Contains(stack, "[sync.Mutex.Lock") || !strings.Contains(stack, ".lockFor(")
		}
		if len(slices.DeleteFunc(all, other)) == n {
			return
		}
	}
}

func TestMembersMessageDoesNotWaitForEveryServersLink(t *testing.T) {
	const servers = 100
	s := new(Shell)
	var order []*msg.Message
	var all sync.WaitGroup
	arrive := func(m *msg.Message) {
		s.lockFor(m, false)
		order = append(order, m)
		s.mu.Unlock()
		runtime.Gosched()
	}
	s.mu.Lock()
	for range servers {
		all.Go(func() { arrive(&msg.Message{Load: &msg.Load{}}) })
	}
	awaitLockers(servers)
	heartbeat := &msg.Message{Heartbeat: &msg.Heartbeat{}}
	all.Go(func() { arrive(heartbeat) })
	awaitLockers(servers + 1)
	// On one thread, the order is that of the lock's queue, however the machine schedules threads.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s.mu.Unlock()
	all.Wait()
	if ahead := slices.Index(order, heartbeat); ahead > servers/2 {
		t.Errorf("%d of %d servers' messages went ahead of a member's", ahead, servers)
	}
}
