package clientconn

import "context"

type impatientKey struct{}

// Impatient returns a context under which a call of the Go client fails at once, if earlier calls of its tenant are
// waiting because the tenant takes too much, or has long been stalled. The error is a wire.Reason.
func Impatient(ctx context.Context) context.Context {
	return context.WithValue(ctx, impatientKey{}, true)
}

// IsImpatient reports whether a context comes from Impatient.
func IsImpatient(ctx context.Context) bool { return ctx.Value(impatientKey{}) != nil }
