package ids

import "math"

// Span is the tenants from First to Last. The zero Span has none.
type Span struct {
	_           struct{} `cbor:",toarray"`
	First, Last TenantID
}

// EveryTenant is the widest Span.
var EveryTenant = Span{First: 1, Last: math.MaxUint64}

// Has reports whether a tenant is in the span.
func (s Span) Has(tenant TenantID) bool { return s.First != 0 && s.First <= tenant && tenant <= s.Last }

// With returns the least span that has a tenant too.
func (s Span) With(tenant TenantID) Span { return s.Join(Span{First: tenant, Last: tenant}) }

// Join returns the least span that has both.
func (s Span) Join(other Span) Span {
	switch {
	case other.First == 0:
		return s
	case s.First == 0:
		return other
	}
	return Span{First: min(s.First, other.First), Last: max(s.Last, other.Last)}
}
