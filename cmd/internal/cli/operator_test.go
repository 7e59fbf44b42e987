package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
)

// recoveringStore is a scripted store after a blackout. It knows nothing until it has a leader.
type recoveringStore struct {
	api.Store // Nil: no other method is called.
	elected   time.Time
}

func (s recoveringStore) ConfirmLead() error {
	if time.Now().Before(s.elected) {
		return &store.NotLeaderError{}
	}
	return nil
}

func (s recoveringStore) Outline(report.Focus) report.Status { return s.Status() }

func (s recoveringStore) Status() report.Status {
	status := report.Status{Store: report.Store{ClusterVersion: 1}}
	if s.ConfirmLead() == nil {
		member := report.Member{Address: "127.0.0.1:7005", Voter: true}
		member.Build.Newest = 2
		status.Store.Members = []report.Member{member}
		status.Limits = []report.Limit{{Tenant: 7, Requests: 1000}}
	}
	return status
}

func (s recoveringStore) Submit(context.Context, catalog.Operation) (catalog.Outcome, error) {
	return catalog.Outcome{}, s.ConfirmLead()
}

func (recoveringStore) Position() (ids.Position, bool) {
	return ids.Position{Term: 2, Revision: 8}, false
}

func (recoveringStore) Identify(addresses []ids.Address) (ids.ClusterID, []ids.Address) {
	return 1, addresses
}

// The election takes longer than a view waits for the leader. A change waits on, and so must its wording.
func TestChangeDuringAnOutageSaysWhatItDid(t *testing.T) {
	expectWording(t, func() api.Store { return recoveringStore{elected: time.Now().Add(2 * time.Second)} }, map[string]string{
		"upgrade finalize":             "raised the cluster from version 1 to 2",
		"member remove 127.0.0.1:7005": "removed 127.0.0.1:7005 from the store",
		"tenant limit 7 --values 100":  "replaces tenant 7's limit of 1000 requests",
	})
}

// slowStore is a scripted store on slow disks. It commits changes, but never confirms a status.
type slowStore struct{ recoveringStore }

func (slowStore) ConfirmLead() error { return &store.NotLeaderError{} }

func TestChangeIsMadeThoughNoStatusIsConfirmed(t *testing.T) {
	expectWording(t, func() api.Store { return slowStore{} }, map[string]string{
		"upgrade finalize":             "finalized any upgrade",
		"member remove 127.0.0.1:7005": "is not a member of the store now",
		"tenant limit 7 --values 100":  "replaces any earlier limit",
	})
}

// expectWording runs each command line against a store of its own, and looks for some words in what it prints.
func expectWording(t *testing.T, newStore func() api.Store, wants map[string]string) {
	for line, want := range wants {
		t.Run(line, func(t *testing.T) {
			cmd, args, err := root.Find(strings.Fields(line))
			if err != nil {
				t.Fatal(err)
			}
			address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: newStore()})
			assert.That(cmd.ParseFlags(append(args, "--store", address)) == nil, "the flags are wrong")
			var printed strings.Builder
			cmd.SetContext(t.Context())
			cmd.SetOut(&printed)
			cmd.SetErr(io.Discard)
			t.Parallel()
			if err := cmd.RunE(cmd, cmd.Flags().Args()); err != nil || !strings.Contains(printed.String(), want) {
				t.Errorf("tso %s: %v; it printed %q; want %q", line, err, &printed, want)
			}
		})
	}
}

// A script would take an empty list for the truth, whatever is said on stderr.
func TestAMemberThatKnowsNothingYetGivesNoEmptyList(t *testing.T) {
	address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: apitest.NewOracle(), Store: recoveringStore{elected: time.Now().Add(time.Hour)}})
	for _, cmd := range []*cobra.Command{tenantList(), groupList()} {
		var printed strings.Builder
		assert.NoError(cmd.ParseFlags([]string{"--json", "--stale-ok", "--store", address}))
		cmd.SetContext(t.Context())
		cmd.SetOut(&printed)
		cmd.SetErr(io.Discard)
		if err := cmd.RunE(cmd, nil); err == nil || !strings.Contains(err.Error(), "may be behind") || printed.Len() > 0 {
			t.Errorf("%s: %v; it printed %q", cmd.Short, err, &printed)
		}
	}
}
