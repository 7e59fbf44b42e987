package convert

import (
	"reflect"
	"testing"
	"testing/quick"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// filled returns a T with a different value in every field, so that a field added later is tested too.
func filled[T any]() (value T) {
	next := 0
	var fill func(v reflect.Value)
	fill = func(v reflect.Value) {
		switch next++; {
		case !v.CanSet():
		case v.CanUint():
			v.SetUint(uint64(next))
		case v.CanInt():
			v.SetInt(int64(next))
		case v.Kind() == reflect.Bool:
			v.SetBool(true)
		case v.Kind() == reflect.String:
			v.SetString("c:3")
		case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.String:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			fill(v.Index(0))
		case v.Kind() == reflect.Slice:
			v.Set(reflect.ValueOf([]ids.Address{"a:1", "b:2"}))
		case v.Kind() == reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem())
		default:
			for i := range v.NumField() {
				fill(v.Field(i))
			}
		}
	}
	fill(reflect.ValueOf(&value).Elem())
	return value
}

func TestEveryFieldSurvivesTheRoundTrip(t *testing.T) {
	keepsRequest := func(acknowledge bool) bool {
		req := filled[wire.Request]()
		req.Acknowledge = acknowledge
		got := RequestFromProto(RequestToProto(req))
		req.Combined, req.Origin = 0, 0 // Only a server may say that a request stands for others.
		req.Watch = false               // Every request on a stream is answered.
		req.Basic = false               // A stream's reader skips the fields that it does not know.
		return got == req
	}
	if err := quick.Check(keepsRequest, nil); err != nil {
		t.Error(err)
	}
	full := filled[wire.Reply]()
	full.RoomNeeded, full.MilestoneLeftOut = 0, false // Only a datagram can lack room.
	full.Ousted = ""                                  // Only a datagram carries it.
	for _, reply := range []wire.Reply{full, {Verdict: wire.Issued, Forwarded: true}, {Verdict: wire.Parked, WasParked: true}, {Verdict: wire.Refused, Answered: true}} {
		if got := ReplyFromProto(ReplyToProto(reply)); !reflect.DeepEqual(got, reply) {
			t.Errorf("%+v came back as %+v", reply, got)
		}
	}
}

func TestVerdictsAndReasonsHaveThePublishedNumbers(t *testing.T) {
	for verdict, want := range map[wire.Verdict]tsov1.Verdict{
		wire.Issued:        tsov1.Verdict_VERDICT_ISSUED,
		wire.Redirected:    tsov1.Verdict_VERDICT_REDIRECTED,
		wire.Refused:       tsov1.Verdict_VERDICT_REFUSED,
		wire.UnknownTenant: tsov1.Verdict_VERDICT_UNKNOWN_TENANT,
		wire.Malformed:     tsov1.Verdict_VERDICT_MALFORMED,
		wire.WrongCluster:  tsov1.Verdict_VERDICT_WRONG_CLUSTER,
		wire.Forbidden:     tsov1.Verdict_VERDICT_FORBIDDEN,
		wire.Parked:        tsov1.Verdict_VERDICT_PARKED,
	} {
		if got := ReplyToProto(wire.Reply{Verdict: verdict}).Verdict; got != want {
			t.Errorf("%v is sent as %v", want, got)
		}
	}
	for reason, want := range map[wire.Reason]tsov1.Reason{
		wire.NoLease:        tsov1.Reason_REASON_NO_LEASE,
		wire.NoPrimary:      tsov1.Reason_REASON_NO_PRIMARY,
		wire.Sealed:         tsov1.Reason_REASON_SEALED,
		wire.CeilingReached: tsov1.Reason_REASON_CEILING_REACHED,
		wire.Behind:         tsov1.Reason_REASON_BEHIND,
		wire.NoStore:        tsov1.Reason_REASON_NO_STORE,
		wire.Overloaded:     tsov1.Reason_REASON_OVERLOADED,
		wire.Suspended:      tsov1.Reason_REASON_SUSPENDED,
		wire.Confirming:     tsov1.Reason_REASON_CONFIRMING,
		wire.Forwarding:     tsov1.Reason_REASON_FORWARDING,
		wire.OverShare:      tsov1.Reason_REASON_OVER_SHARE,
		wire.OverLimit:      tsov1.Reason_REASON_OVER_LIMIT,
		wire.FalseMilestone: tsov1.Reason_REASON_FALSE_MILESTONE,
	} {
		if got := ReplyToProto(wire.Reply{Reason: reason}).Reason; got != want {
			t.Errorf("%v is sent as %v", want, got)
		}
	}
}

func TestModesHaveThePublishedNumbersAndOthersAreMalformed(t *testing.T) {
	for mode, want := range map[tsov1.Mode]wire.Mode{
		tsov1.Mode_MODE_UNSPECIFIED: wire.Forward, tsov1.Mode_MODE_STANDBY: wire.Standby, tsov1.Mode_MODE_DIRECT: wire.Direct,
		tsov1.Mode_MODE_LOCATE: wire.Locate,
	} {
		if got := RequestFromProto(&tsov1.ReserveStreamRequest{Mode: mode}).Mode; got != want {
			t.Errorf("%v was read as %d", mode, got)
		}
	}
	for _, mode := range []tsov1.Mode{-1, 4, 256} {
		if req := RequestFromProto(&tsov1.ReserveStreamRequest{Tenant: 1, Count: 1, Mode: mode}); req.Vet(0) != wire.Malformed {
			t.Errorf("mode %d was accepted as %d", mode, req.Mode)
		}
	}
}

func TestUnknownVerdictIsNeverTakenForTimestamps(t *testing.T) {
	const issuedIfCutToAByte = 257
	for _, verdict := range []tsov1.Verdict{0, -1, issuedIfCutToAByte} {
		if got := ReplyFromProto(&tsov1.ReserveStreamResponse{Verdict: verdict}).Verdict; got != wire.Refused {
			t.Errorf("verdict %d was read as %d; want a refusal", verdict, got)
		}
	}
}
