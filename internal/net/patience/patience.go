// Package patience lets an agent or a store member tell the Go client, through a context, how long a call that it makes
// for somebody else is worth keeping.
package patience

import "context"

// Crowd is how many requests may wait in an agent or a member before further ones are made Impatient. Those of a throttled
// or stalled tenant would otherwise fill the 1,024 places of a stream or a connection, which other tenants need too.
const Crowd = 512

type impatientKey struct{}

// Impatient returns a context under which a call of the Go client fails as soon as its tenant takes too much, or has long
// been stalled, or goes unserved while others can be served. The error is a wire.Reason.
func Impatient(ctx context.Context) context.Context {
	return ImpatientBeyond(ctx, 0)
}

// ImpatientBeyond is like Impatient, but spares a call whose tenant has fewer than so many waiting.
func ImpatientBeyond(ctx context.Context, spare int) context.Context {
	return context.WithValue(ctx, impatientKey{}, spare)
}

// IsImpatient reports whether a context comes from Impatient or ImpatientBeyond, and how many calls it spares.
func IsImpatient(ctx context.Context) (spare int, impatient bool) {
	spare, impatient = ctx.Value(impatientKey{}).(int)
	return spare, impatient
}

// Spare returns how many of some places are free, apart from an eighth that is kept for tenants that are being served.
func Spare(places, taken int) int { return places - places/8 - taken }

type backlogKey struct{}

// WithBacklog returns a context for a call that has found so many others waiting on its connection to an agent.
func WithBacklog(ctx context.Context, calls int) context.Context {
	return context.WithValue(ctx, backlogKey{}, calls)
}

// Backlog returns that number, or zero for another context.
func Backlog(ctx context.Context) int {
	calls, _ := ctx.Value(backlogKey{}).(int)
	return calls
}

type callerKey struct{}

// OnBehalfOf returns a context for a call of the Go client that outlasts its caller's, so that the search for a server
// goes on between a caller's short attempts. The call still ends with the caller if its tenant is being throttled. It
// would otherwise take the values that the caller's next attempt waits for.
func OnBehalfOf(caller context.Context) context.Context {
	return context.WithValue(context.Background(), callerKey{}, caller.Done())
}

// CallerLeft returns a channel that is closed when the caller of OnBehalfOf has left, or nil for another context.
func CallerLeft(ctx context.Context) <-chan struct{} {
	left, _ := ctx.Value(callerKey{}).(<-chan struct{})
	return left
}
