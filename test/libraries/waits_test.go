package libraries

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/libraries/drivers"
	"github.com/ledgerline/tso/test/rig"
)

func TestACallWaitsForTheAgentToStartAndSaysWhyIfItDoesNot(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		socket := newSocket(t)
		d := l.start(t, socket, 0)
		patient := d.Call(drivers.Async, 2, 1, ample)
		await(t, d.Call(drivers.Blocking, 1, 1, time.Second)) // The first attempt to connect may be slow.
		for _, mode := range l.modes {
			wantError(t, d.Call(mode, 1, 1, brief), "no_agent", retryable, "No such file")
		}
		p := listen(t, socket).accept()
		call := p.call()
		if call.Tenant != 2 || call.Timeout() > ample-time.Second {
			t.Errorf("the agent got %+v; want only the call that still waits, with the time that it has left", call)
		}
		p.answer(issued(call, 5))
		wantValue(t, patient, 5)
	})
}

// A killed agent's connections end a moment before its socket does, so a caller that retries at once can still connect to it.
func TestACallOutlivesAConnectionThatEndsBeforeItsWelcome(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		d, m := l.startWithMock(t)
		reply := d.Call(drivers.Blocking, 1, 1, ample)
		dying := m.acceptSilently()
		dying.call()
		dying.Close()
		m.accept().serve(reply, 1)
	})
}

func TestDeadlinesHoldWhileTheAgentAcceptsNoConnection(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		socket := newSocket(t)
		m := listen(t, socket)
		assert.Must(m.SyscallConn()).Control(func(fd uintptr) { syscall.Listen(int(fd), 0) }) // Its queue now holds one.
		defer assert.Must(net.Dial("unix", socket)).Close()
		d := l.start(t, socket, 0)
		wantError(t, d.Call(drivers.Blocking, 1, 1, brief), "no_agent", retryable, "no connection")
		reply := d.Call(drivers.Blocking, 2, 1, ample)
		assert.Must(m.Accept()).Close()
		m.accept().serve(reply, 2)
	})
}

// The calls are many times what the socket holds.
func TestDeadlinesHoldAndNoCallIsLostWhileTheAgentReadsNothing(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		const maxCalls = 65536
		d, m := l.startWithMock(t)
		replies := []<-chan drivers.Reply{d.Call(drivers.Async, 1, 1, time.Minute)}
		p := m.accept()
		for len(replies) < maxCalls {
			if len(replies) == maxCalls-1 {
				wantError(t, d.Call(drivers.Blocking, 1e6, 1, brief), "timed_out", retryable, "in time")
			}
			replies = append(replies, d.Call(drivers.Async, uint64(len(replies)+1), 1, time.Minute))
		}
		wantError(t, d.Call(drivers.Async, 1e6, 1, ample), "too_many_calls", retryable, "too many")
		var answers []byte
		for i := range ids.TenantID(maxCalls) {
			call := p.call()
			if call.Tenant != i+1 {
				t.Fatalf("call %d is %+v", i+1, call)
			}
			answers = issued(call, uint64(call.Tenant)).Append(answers)
		}
		p.send(answers)
		for i, reply := range replies {
			wantValue(t, reply, uint64(i+1))
		}
	})
}

func TestClosingEndsEveryCallAndTheConnection(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		connected, m := l.startWithMock(t)
		unconnected := l.start(t, newSocket(t), 0)
		replies := []<-chan drivers.Reply{connected.Call(drivers.Async, 1, 1, ample), unconnected.Call(drivers.Async, 1, 1, ample)}
		p := m.accept()
		p.call()
		connected.CloseClient()
		unconnected.CloseClient()
		for _, reply := range replies {
			wantError(t, reply, "closed", final, "closed")
		}
		p.SetReadDeadline(time.Now().Add(rig.Patience))
		if _, err := p.Read(make([]byte, 1)); err != io.EOF && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the agent read %v; want the end", err)
		}
	})
}

// The thread sanitizer cannot see that the driver's threads take turns, since the test orders them from outside.
func TestACallbackMayCloseItsClient(t *testing.T) {
	each(t, []library{cAddress}, func(t *testing.T, l library) {
		d, m := l.startWithMock(t)
		blocked := d.Call(drivers.Blocking, 1, 1, ample)
		p := m.accept()
		p.call()
		p.serve(d.Call(drivers.Closing, 2, 1, ample), 2)
		wantError(t, blocked, "closed", final, "closed")
	})
}

// The thread sanitizer allows no thread after a fork, and Java has no fork.
func TestAChildProcessNeitherTakesNorSpoilsItsParentsAnswers(t *testing.T) {
	each(t, []library{cAddress, rust}, func(t *testing.T, l library) {
		d, m := l.startWithMock(t)
		ofParent := d.Call(drivers.Async, 1, 1, ample)
		p := m.accept()
		waiting := p.call()
		wantError(t, d.Call(drivers.Inherited, 2, 1, ample), "forked", final, "parent")
		ofChild := d.Call(drivers.Reopened, 3, 1, ample)
		m.accept().serve(ofChild, 3)

		p.answer(issued(waiting, 5))
		wantValue(t, ofParent, 5)
		d.Call(drivers.Async, 4, 1, ample)
		if call := p.call(); call.Tenant != 4 {
			t.Errorf("the parent's connection carried %+v", call)
		}
	})
}

// Without the address sanitizer, the driver forks while a client's thread is starting.
func TestAChildProcessThatHasItsParentsIDIsToldSoToo(t *testing.T) {
	if os.Geteuid() != 0 {
		lacking.Skip(t, "only root can make a PID namespace")
	}
	each(t, []library{cAddress, cLibcxx, rust}, func(t *testing.T, l library) {
		d, _ := l.startWithMock(t)
		wantError(t, d.Call(drivers.Namesake, 1, 1, brief), "forked", final, "parent")
	})
}

// Libraries for C++ differ in what a unique_ptr holds while its deleter runs.
func TestACallbackMayRetryWhileItsClientIsDestroyed(t *testing.T) {
	each(t, []library{cAddress, cLibcxx}, func(t *testing.T, l library) {
		d := l.start(t, newSocket(t), 0)
		retried := d.Call(drivers.Retrying, 1, 1, ample)
		d.CloseClient()
		wantError(t, retried, "closed", final, "closed")
	})
}

func TestABlockingCallInACallbackDoesNotHang(t *testing.T) {
	each(t, []library{cAddress, cThread, java}, func(t *testing.T, l library) {
		const calls = 50 // More than Java's pool begins with, on any likely machine of a test.
		d, m := l.startWithMock(t)
		var replies []<-chan drivers.Reply
		for range calls {
			replies = append(replies, d.Call(drivers.Nested, 1, 1, ample))
		}
		p := m.accept()
		answerAll := func() {
			var answers []byte
			for range calls {
				answers = issued(p.call(), 5).Append(answers)
			}
			p.send(answers)
		}
		answerAll()
		if l.kind == java.kind {
			answerAll()
		}
		for _, reply := range replies {
			if l.kind == java.kind {
				wantValue(t, reply, 5)
			} else {
				wantError(t, reply, "in_callback", final, "blocking")
			}
		}
	})
}

// Java closes a blocking channel when a thread that uses it is interrupted.
func TestAnInterruptDisturbsNoOtherCall(t *testing.T) {
	each(t, []library{java}, func(t *testing.T, l library) {
		d, m := l.startWithMock(t)
		other := d.Call(drivers.Blocking, 1, 1, ample)
		p := m.accept()
		waiting := p.call()
		for range 10 {
			wantError(t, d.Call(drivers.Interrupted, 2, 1, ample), "InterruptedException", final, "")
			p.answer(issued(p.call(), 7))
		}
		p.answer(issued(waiting, 5))
		wantValue(t, other, 5)
	})
}
