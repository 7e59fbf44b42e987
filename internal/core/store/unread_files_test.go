package store

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

const filed ids.Address = "filed:1"

// awaitingFiles returns a member with no groups, whose only server has registered and renewed.
func awaitingFiles(t *testing.T, newest version.Cluster) *granting {
	g := newGranting(t)
	g.catalog.Groups = nil
	g.catalog.Servers = map[ids.Address]*view.Server{filed: {Address: filed, Incarnation: 9, State: view.Live, Build: version.Build{Newest: newest}}}
	g.expectUnread(t, "before it has renewed here", true)
	g.expectFiles(g.newContact(filed, 9))
	g.expectUnread(t, "before it has answered", true)
	return g
}

func (g *granting) expectUnread(t *testing.T, when string, want bool) {
	t.Helper()
	if unread := g.unreadFiles(); len(unread) > 0 != want {
		t.Errorf("%s, these are unread: %v", when, unread)
	}
}

func (g *granting) answerWith(files msg.Files) {
	files.Query = g.recollections.servers[filed].reading.query
	g.stepServer(filed, &msg.Message{Files: &files})
}

func (g *granting) reportLoad() { g.stepServer(filed, &msg.Message{Load: &msg.Load{Server: filed}}) }

func TestOnlyAWholeAnswerOfThePresentProcessCountsAsItsFiles(t *testing.T) {
	g := awaitingFiles(t, version.Newest)
	g.reportLoad()
	g.reportLoad()
	g.stepServer(filed, &msg.Message{Recollection: &msg.Recollection{Cluster: 77, Abridged: true}})
	g.expectUnread(t, "after other messages", true)
	g.answerWith(msg.Files{})
	g.expectUnread(t, "after its answer", false)

	late := &msg.Message{Files: &msg.Files{Query: g.recollections.servers[filed].reading.query}}
	g.now = g.now.Add(time.Second)
	g.expectFiles(g.newContact(filed, 11))
	g.stepServer(filed, late)
	g.expectUnread(t, "after a restart, and a late copy of that answer", true)
	g.answerWith(msg.Files{Trouble: "it is damaged"})
	g.expectUnread(t, "with a damaged file", true)
	g.answerWith(msg.Files{Recollections: []msg.Recollection{{Cluster: 77, Advanced: make([]msg.Advanced, msg.MaxAdvanced+1)}}})
	g.expectUnread(t, "with a list that is too long", true)
	g.OverruleFiles(g.now, []ids.Address{filed})
	g.expectUnread(t, "once it is overruled", false)
}

func TestFilesOfAReleasedServerCountAsReadOnceItsLinkHasWorkedForAWhile(t *testing.T) {
	g := awaitingFiles(t, version.Fifth)
	g.stepServer(filed, &msg.Message{Recollection: &msg.Recollection{Cluster: 77}})
	g.reportLoad()
	g.expectUnread(t, "while more may follow", true)
	g.reportLoad()
	g.expectUnread(t, "after two reports of load", false)
}

func TestGoAheadCountsOnlyIfItWasAskedForAfterTheLastFileWasRead(t *testing.T) {
	g := awaitingFiles(t, version.Newest)
	op := catalog.Operation{Kind: catalog.Restore, Backup: &catalog.Backup{Peers: []ids.Address{"old:1"}}, GoAheadAsked: g.now, GoAheadUntil: g.now.Add(time.Second)}
	g.now = g.now.Add(time.Millisecond)
	g.answerWith(msg.Files{Recollections: []msg.Recollection{{Cluster: 77, Offset: stamp.Second}}})
	if err := g.refuseIfRecollected(op); err == nil || !err.Busy {
		t.Errorf("the earlier go-ahead got %v", err)
	}
	op.GoAheadAsked = g.now.Add(time.Millisecond)
	if err := g.refuseIfRecollected(op); err != nil {
		t.Errorf("a later one got %v", err)
	}
}
