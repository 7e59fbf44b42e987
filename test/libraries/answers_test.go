package libraries

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/libraries/drivers"
)

func TestEachCallGetsItsOwnAnswerInAnyOrderAndInAnyPieces(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		const calls, highest = 300, math.MaxUint64 - 65535 // The last range ends at the highest number that there is.
		d, m := l.startWithMock(t)
		var replies []<-chan drivers.Reply
		for i := range uint64(calls) {
			replies = append(replies, d.Call(l.modes[int(i)%len(l.modes)], math.MaxUint64-i, 65536-int(i), ample))
		}
		p := m.acceptSilently()
		var answers []byte
		for range calls {
			call := p.call()
			i := math.MaxUint64 - uint64(call.Tenant)
			if uint64(call.Count) != 65536-i {
				t.Fatalf("call %d arrived as %+v", i, call)
			}
			answers = append(issued(call, highest-i).Append(nil), answers...)
		}
		for piece := range slices.Chunk(append(p.hello.Welcome().Append(nil), answers...), 47) {
			p.send(piece)
			time.Sleep(time.Millisecond) // So that most are read by themselves.
		}
		for i, reply := range replies {
			wantValue(t, reply, highest-uint64(i))
		}
	})
}

func TestALateAnswerIsNeverTakenForAnotherCalls(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		const stale = 7
		d, m := l.startWithMock(t)
		first := d.Call(drivers.Blocking, 3, 1, ample)
		p := m.accept()
		p.serve(first, 3)
		var ended []frame.Call
		for _, mode := range l.modes {
			ended = append(ended, p.callThatTimesOut(d, mode))
		}
		tempt := func(reply <-chan drivers.Reply) {
			call := p.call()
			for _, old := range ended {
				p.answer(issued(old, stale))
			}
			p.send(issued(call, stale).Append(issued(call, 1000+call.ID).Append(nil))) // The second is a duplicate.
			wantValue(t, reply, 1000+call.ID)
		}
		for range 600 { // Enough for any slot of a table to be used again.
			tempt(d.Call(drivers.Async, 1, 1, ample))
		}

		cutOff := d.Call(drivers.Blocking, 1, 1, ample)
		ended = append(ended, p.call())
		p.send(issued(ended[len(ended)-1], stale).Append(nil)[:20])
		p.Close()
		wantError(t, cutOff, "disconnected", retryable, "has ended")
		next := d.Call(drivers.Blocking, 1, 1, ample)
		p = m.accept()
		tempt(next)
	})
}

func TestEveryStatusAndReasonReachesTheCaller(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		d, m := l.startWithMock(t)
		first := d.Call(drivers.Blocking, 1, 1, math.MaxInt64)
		p := m.accept()
		p.serve(first, 1)
		for _, mode := range l.modes {
			for status := frame.TimedOut; status <= frame.Invalid; status++ {
				reply := d.Call(mode, 1, 1, ample)
				p.answer(refused(p.call(), status))
				wantError(t, reply, status.String(), status.Retryable(), "tso: ")
			}
			for _, count := range []int{0, -1, 65537} {
				wantError(t, d.Call(mode, 9, count, ample), "invalid", final, "1 to 65536")
			}
			for _, timeout := range []time.Duration{0, -time.Second} {
				wantError(t, d.Call(mode, 9, 1, timeout), "timed_out", retryable, "in time")
			}
		}
		for reason := wire.Reason(1); reason <= 12; reason++ {
			reply := d.Call(drivers.Async, 1, 1, ample)
			a := refused(p.call(), frame.Unavailable)
			a.Reason = reason
			p.answer(a)
			wantError(t, reply, "unavailable", retryable, reason.Error())
		}
		for flags, canRetry := range map[byte]bool{0xfe: final, 0xff: retryable} { // From a later release.
			reply := d.Call(drivers.Async, 1, 1, ample)
			f := issued(p.call(), 5).Append(nil)
			f[1], f[2], f[3] = 200, flags, 200
			p.send(f)
			wantError(t, reply, "other", canRetry, "newer")
		}
	})
}

func TestAnImpossibleFrameGivesNoTimestampAndEndsTheConnection(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		d, m := l.startWithMock(t)
		for _, welcome := range [][]byte{
			[]byte("HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\n\r\n"),
			frame.Welcome{}.Append(nil), frame.Welcome{Version: frame.Version + 1}.Append(nil), make([]byte, frame.Size),
		} {
			reply := d.Call(drivers.Blocking, 1, 10, ample)
			p := m.acceptSilently()
			p.send(issued(p.call(), 5).Append(welcome))
			wantError(t, reply, "protocol", final, "0.1.0")
		}
		for _, spoil := range []func(*frame.Answer){
			func(a *frame.Answer) { a.Kind = frame.Bounds },
			func(a *frame.Answer) { a.Count-- },
			func(a *frame.Answer) { a.ID++ }, // The next call's.
			func(a *frame.Answer) { a.ID |= 1 << 63 },
			func(a *frame.Answer) { a.First = 0 },
			func(a *frame.Answer) { a.First = math.MaxUint64 - 8 },
			func(a *frame.Answer) { *a = frame.Answer{} },
		} {
			reply := d.Call(drivers.Blocking, 1, 10, ample)
			p := m.accept()
			a := issued(p.call(), 5)
			spoil(&a)
			p.answer(a)
			wantError(t, reply, "protocol", final, "protocol")
		}
		reply := d.Call(drivers.Blocking, 1, 10, ample)
		m.accept().serve(reply, 1)
	})
}

// An agent that is restarted with another --store gives timestamps that have nothing to do with the earlier ones.
func TestAClientKeepsToOneCluster(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		for _, given := range []ids.ClusterID{0, mockCluster} {
			socket := newSocket(t)
			m, d := listen(t, socket), l.start(t, "unix:"+socket, uint64(given))
			reply := d.Call(drivers.Blocking, 1, 1, ample)
			before := m.accept()
			before.serve(reply, 1)
			reply = d.Call(drivers.Blocking, 1, 1, ample)
			before.call()
			before.Close()
			wantError(t, reply, "disconnected", retryable, "")

			reply = d.Call(drivers.Blocking, 1, 1, ample)
			after := m.accept()
			if before.hello.Cluster != given || after.hello.Cluster != mockCluster {
				t.Errorf("a client of cluster %x said hello with %x, and then with %x", given, before.hello.Cluster, after.hello.Cluster)
			}
			a := issued(after.call(), 5)
			a.Cluster++
			after.answer(a)
			wantError(t, reply, "wrong_cluster", final, "another cluster")
		}
	})
}

func TestAClientThatAsksOnlyForBoundsKeepsToOneCluster(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		d, m := l.startWithMock(t)
		reply := d.Call(drivers.Min, 0, 0, ample)
		before := m.accept()
		before.send(issued(before.call(), 5).Append(frame.Notice{Cluster: mockCluster}.Append(nil)))
		wantValue(t, reply, 5)
		reply = d.Call(drivers.Min, 0, 0, ample)
		before.call()
		before.Close()
		wantError(t, reply, "disconnected", retryable, "")

		reply = d.Call(drivers.Min, 0, 0, ample)
		after := m.accept()
		if after.hello.Cluster != mockCluster {
			t.Errorf("after bounds of cluster %x, the client said hello with %x", mockCluster, after.hello.Cluster)
		}
		after.send(issued(after.call(), 5).Append(frame.Notice{Cluster: mockCluster + 2}.Append(nil)))
		wantError(t, reply, "protocol", final, "protocol")
	})
}

func TestAnAgentOfTheFirstVersionIsUnderstood(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		d, m := l.startWithMock(t)
		reply := d.Call(drivers.Min, 0, 0, ample)
		p := m.acceptSilently()
		p.send(issued(p.call(), 5).Append(frame.Hello{Version: 1}.Welcome().Append(nil)))
		wantValue(t, reply, 5)
		p.serve(d.Call(drivers.Blocking, 1, 1, ample), 1)
	})
}
