package libraries

import (
	"math"
	"testing"

	"github.com/ledgerline/tso/internal/net/frame"
	"github.com/ledgerline/tso/test/libraries/drivers"
	"github.com/ledgerline/tso/test/rig"
)

var kindsWithArgument = map[drivers.Mode]frame.Kind{drivers.Above: frame.NextAbove, drivers.Recent: frame.Recent, drivers.Validate: frame.Validate}

func TestCallsWithAnArgumentArriveWholeAndTakeOnlyATrueAnswer(t *testing.T) {
	each(t, all, func(t *testing.T, l library) {
		const tenant, argument, higher = math.MaxUint64 - 1, 1<<62 + 5, 1<<63 + 1
		d, m := l.startWithMock(t)
		first := d.Call(drivers.Blocking, 1, 1, ample)
		p := m.accept()
		p.serve(first, 1)
		answered := func(mode drivers.Mode, answer func(frame.Call) frame.Answer) <-chan drivers.Reply {
			reply := d.CallWith(mode, tenant, argument, ample)
			call := p.call()
			if call.Kind != kindsWithArgument[mode] || call.Tenant != tenant || call.Argument != argument {
				t.Fatalf("a call of %s arrived as %+v", mode, call)
			}
			p.answer(answer(call))
			return reply
		}
		with := func(first uint64) func(frame.Call) frame.Answer {
			return func(call frame.Call) frame.Answer { return issued(call, first) }
		}
		ahead := func(call frame.Call) frame.Answer { return refused(call, frame.Ahead) }

		wantValue(t, answered(drivers.Above, with(higher)), higher)
		wantError(t, answered(drivers.Above, ahead), "ahead", final, "has not reached")
		wantValue(t, answered(drivers.Recent, with(7)), 7)
		wantValue(t, answered(drivers.Validate, with(0)), 1)
		wantValue(t, answered(drivers.Validate, ahead), 0)
		for mode := range kindsWithArgument {
			wantError(t, answered(mode, func(call frame.Call) frame.Answer { // As from 0.3.0, which takes the timeout for a count.
				return frame.Answer{Kind: call.Kind, Status: frame.Unsupported, Count: call.TimeoutMillis, ID: call.ID}
			}), "unsupported", final, "upgrade")
			wantError(t, answered(mode, func(call frame.Call) frame.Answer {
				a := issued(call, higher)
				a.Cluster++
				return a
			}), "wrong_cluster", final, "another cluster")
		}
		wantError(t, answered(drivers.Above, with(argument)), "protocol", final, "protocol")
	})
}

func TestCallsWithAnArgumentWorkWithARealAgent(t *testing.T) {
	each(t, []library{cAddress, rust, java}, func(t *testing.T, l library) {
		r := rig.Start(t, rig.Shape{Ahead: true, Idle: true})
		socket := newSocket(t)
		r.StartAgent("--listen", "unix:"+socket)
		d := l.start(t, socket, 0)
		value := await(t, d.Call(drivers.Blocking, 2, 1, ample)).First + 3 // The group is ahead, so its time stands still.
		above := await(t, d.CallWith(drivers.Above, 2, value, ample))
		if above.Status != "ok" || above.First <= value {
			t.Fatalf("above %d, got %+v", value, above)
		}
		wantValue(t, d.CallWith(drivers.Recent, 2, math.MaxInt64, ample), above.First)
		wantValue(t, d.CallWith(drivers.Validate, 2, value, ample), 1)
		wantValue(t, d.CallWith(drivers.Validate, 2, math.MaxUint64, ample), 0)
		wantError(t, d.CallWith(drivers.Above, 2, math.MaxUint64, ample), "ahead", final, "has not reached")
		for mode := range kindsWithArgument {
			wantError(t, d.CallWith(mode, 900_000, 1, ample), "unknown_tenant", final, "no such tenant")
		}
	})
}
