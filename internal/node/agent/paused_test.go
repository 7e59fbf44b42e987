package agent

import (
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/net/async"
	"github.com/ledgerline/tso/internal/net/frame"
)

// A frame does not say when it was written. A limited tenant pays for the values of every such call.
func TestResumedAgentTakesNoValuesForACallThatHasTimedOut(t *testing.T) {
	if knownbug.Expect(t, `values were taken for a caller that had left`) {
		return
	}
	client := &fakeClient{kept: map[*async.Call]bool{}}
	f := fixture{t, client, assert.Must(newFrameServer(client, fakeSnapshot, func(tso.Call) {}))}
	conn := f.open(0)
	assert.Must(conn.Write(frame.Call{Kind: frame.Reserve, Tenant: 1, Count: 4000, TimeoutMillis: 10}.Append(nil)))
	time.Sleep(2 * time.Second)
	go f.server.run(t.Context())
	if frame.ParseAnswer(f.next(conn)).Status == frame.OK {
		t.Error("values were taken for a caller that had left")
	}
}
