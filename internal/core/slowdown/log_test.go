package slowdown

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

const start = 1_800_000_000 * stamp.Second

// report is what a server would send for the second that ends so long after the start.
func report(cause Cause, at time.Duration, tenants ...ids.TenantID) *Record {
	r := &Record{Cause: cause}
	r.Extend(start+stamp.Span(at), time.Second)
	r.AddServer("s:1")
	for _, id := range tenants {
		r.AddTenant(id)
	}
	return r
}

func crowd(first ids.TenantID) (tenants []ids.TenantID) {
	for i := range ids.TenantID(2 * maxTenants) {
		tenants = append(tenants, first+i)
	}
	return tenants
}

func naming(l Log, tenant ids.TenantID) []*Record {
	return slices.DeleteFunc(l.All(), func(r *Record) bool { return !slices.Contains(r.Tenants, tenant) })
}

func TestADaysFloodOfThrottledTenantsPushesOutNoRecord(t *testing.T) {
	var l Log
	earlier := []*Record{report(StoreStall, 0, 42), report(OverLimit, time.Minute, 42)}
	l.Add(earlier[0])
	l.Add(earlier[1])
	for at := time.Hour; at < 25*time.Hour; at += 20 * time.Second {
		l.Add(report(OverLimit, at, crowd(1000+ids.TenantID(at.Seconds()))...))
	}
	if got := naming(l, 42); len(got) != 2 || !reflect.DeepEqual(got[0], earlier[1]) || !reflect.DeepEqual(got[1], earlier[0]) {
		t.Errorf("tenant 42 has the records %+v", got)
	}
	for _, r := range l[OverLimit][1:] {
		if r.Until-r.From > stamp.Span(15*time.Minute) || !r.MoreTenants {
			t.Fatalf("a record of the flood is %+v", r)
		}
	}
	if size := len(codec.Encode(l)); l.Verify() != nil || size > l.Bytes() || len(l[OverLimit]) != MaxRecords {
		t.Errorf("the log has %d records in %d bytes, and says %d: %v", len(l[OverLimit]), size, l.Bytes(), l.Verify())
	}
}

func TestOnlyOldRecordsAreDropped(t *testing.T) {
	var l Log
	const last = 10 * 24 * time.Hour
	for at := time.Duration(0); at <= last; at += 10 * time.Minute {
		l.Add(report(StoreStall, at, 1))
	}
	age := start + stamp.Span(last) - l[StoreStall][0].From
	if age < stamp.Span(Retention) || age > stamp.Span(Retention+24*time.Hour) {
		t.Errorf("the oldest record is %d hours old", age/stamp.Span(time.Hour))
	}
}

func TestALongSpellIsOneRecordAndTakesNoOtherTenantWithIt(t *testing.T) {
	var l Log
	for at := time.Duration(0); at < time.Hour; at += time.Second {
		l.Add(report(OverLimit, at, 7))
		l.Add(report(OverLimit, at, 9))
		if at == 30*time.Minute {
			l.Add(report(OverLimit, at, 42))
		}
	}
	if own := naming(l, 42); len(l[OverLimit]) > 5 || len(own) != 1 || own[0].Until-own[0].From > blur {
		t.Errorf("an hour has left %d records, and these name tenant 42: %+v", len(l[OverLimit]), own)
	}
}

func TestARecordThatArrivesAgainChangesNothing(t *testing.T) {
	var l Log
	records := []*Record{report(NoPrimary, 0, crowd(1)...), report(NoPrimary, time.Second, 500), report(NoPrimary, time.Hour, 3)}
	for _, r := range records {
		l.Add(r)
	}
	before := codec.Encode(l)
	for _, r := range records {
		l.Add(r)
	}
	if len(l[NoPrimary]) != 2 || !slices.Equal(before, codec.Encode(l)) {
		t.Errorf("the log has become %+v", l.All())
	}
}

func TestWhatAnotherProcessSendsIsCutToSize(t *testing.T) {
	var l Log
	l.Add(&Record{Cause: 200, From: start})
	l.Add(&Record{From: start, Until: 1, Tenants: crowd(1), Servers: []ids.Address{ids.Address(make([]byte, 1<<16))}, Evidence: string(make([]byte, 1<<16))})
	if all := l.All(); l.Verify() != nil || len(all) != 1 || all[0].Until != start || l.Bytes() > 1<<10 {
		t.Errorf("the log has %d records in %d bytes: %v", len(all), l.Bytes(), l.Verify())
	}
}

// BenchmarkAdd is a member's work for the largest record that a server sends.
func BenchmarkAdd(b *testing.B) {
	var l Log
	r := report(SlowServer, 0, crowd(1)...)
	for id := range ids.GroupID(maxGroups) {
		r.AddGroup(id)
	}
	for b.Loop() {
		r.From, r.Until = r.From+stamp.Millisecond, r.Until+stamp.Millisecond
		l.Add(r)
	}
}
