package catalog_test

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/net/transport"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// scatteredBytes is the most that the tenants can add if their IDs are random: 7 bytes of ID, 3 of group, and a share of a header.
const scatteredBytes = catalog.MaxTenants * 104 / 10

func TestLargestCatalogFitsAllThatCarriesIt(t *testing.T) {
	t.Parallel()
	c := catalog.Largest(t)
	saved, refusal := c.Backup()
	if refusal != nil {
		t.Fatal(refusal)
	}
	check := func(name string, test func(*testing.T)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}

	check("a member's log", func(t *testing.T) {
		// The longest entry that can follow a snapshot is a restore.
		restore := catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{{Kind: catalog.Restore, Backup: saved}}}}
		snapshot, term, index := c.Snapshot(), c.Applied.Term, uint64(c.Applied.Revision)
		file := raftlog.Encode(raftlog.Write{
			Snapshot:  &pb.Snapshot{Data: snapshot, Metadata: &pb.SnapshotMetadata{Term: &term, Index: &index}},
			Entries:   []*pb.Entry{{Term: &term, Index: new(index + 1), Data: codec.Encode(restore)}},
			HardState: &pb.HardState{Term: &term, Commit: &index},
		})
		fits(t, len(snapshot)+scatteredBytes, transport.MaxPayloadBytes)
		admit := carry(t, &msg.Message{Detour: &msg.Detour{Message: &msg.Message{JoinReply: file}}}, transport.MaxPayloadBytes)
		image, _, err := raftlog.Decode(admit.Detour.Message.JoinReply)
		if err != nil {
			t.Fatal(err)
		}
		loaded, err := store.Replay(image)
		if err != nil || !bytes.Equal(loaded.Snapshot(), snapshot) {
			t.Fatalf("the catalog was not loaded as it was saved: %v", err)
		}
	})

	check("a server's first view", func(t *testing.T) {
		carry(t, &msg.Message{Deltas: []view.Delta{*c.Whole()}}, transport.MaxPayloadBytes)
	})

	check("a backup", func(t *testing.T) {
		file := backup.Encode(saved)
		fits(t, len(file)+scatteredBytes, min(backup.MaxBytes, admin.MaxResponseBytes))
		read, err := backup.Decode(file)
		if err != nil {
			t.Fatal(err)
		}
		restored := catalog.Restored(t, read)
		if len(restored.Groups) != len(c.Groups) || len(restored.Offsets) != len(c.Offsets) || restored.HighestArchived != c.HighestArchived ||
			!bytes.Equal(codec.Encode(restored.Owners.Repacked().Encoded()), codec.Encode(c.Owners.Repacked().Encoded())) {
			t.Error("the restored catalog has other groups, offsets or tenants")
		}
	})

	check("a status", func(t *testing.T) {
		status := report.Status{Transfers: store.DescribeTransfers(c.Transfers, stamp.Max)}
		for tenant := range c.Offsets {
			status.Offsets = append(status.Offsets, report.Offset{Tenant: tenant, OffsetMS: math.MaxUint64})
		}
		for _, g := range c.Groups {
			status.Groups = append(status.Groups, report.Group{ID: g.ID, Primary: g.Primary, Members: g.Members, Ceiling: g.Ceiling, Tenants: c.Tenants(g.ID), Rate: math.MaxUint32})
		}
		for _, s := range c.Servers {
			status.Servers = append(status.Servers, report.Server{Address: s.Address, Zone: s.Zone, SilenceMS: math.MaxInt64, Build: s.Build})
		}
		status.Diagnose()
		text, err := json.Marshal(status)
		if err != nil {
			t.Fatal(err)
		}
		fits(t, proto.Size(&tsov1.StatusResponse{Json: string(text)}), admin.MaxResponseBytes)
	})

	check("the messages of a server that leads every group", func(t *testing.T) {
		name := c.ServersWhere(nil)[0].Address
		raise := catalog.Raise{Group: math.MaxUint64, Epoch: math.MaxUint64, Ceiling: math.MaxUint64}
		load := msg.Usage{Tenant: math.MaxUint64, Group: math.MaxUint64, Rate: math.MaxUint32, Values: math.MaxUint32}
		load.Waits = msg.Waits{Refused: math.MaxUint32, LongestMicros: math.MaxUint32}
		carry(t, &msg.Message{Proposal: &catalog.Proposal{Server: name, Raise: slices.Repeat([]catalog.Raise{raise}, catalog.MaxGroups)}}, transport.MaxServerBytes)
		carry(t, &msg.Message{Load: &msg.Load{Server: name, Groups: slices.Repeat([]msg.Usage{load}, catalog.MaxGroups)}}, transport.MaxServerBytes)
	})

	check("an operator's command", func(t *testing.T) {
		create := &tsov1.CreateTenants{Tenants: slices.Repeat([]uint64{math.MaxUint64}, catalog.MaxCommandTenants), Group: math.MaxUint64, Above: math.MaxUint64}
		fits(t, proto.Size(&tsov1.ChangeRequest{Id: math.MaxUint64, Operation: &tsov1.ChangeRequest_CreateTenants{CreateTenants: create}}), api.MaxOperationBytes)
	})
}

// carry returns a message as its receiver decodes it.
func carry(t *testing.T, message *msg.Message, limit int) (received msg.Message) {
	t.Helper()
	payload := message.Encode()
	fits(t, len(payload), limit)
	if err := codec.Decode(payload, &received); err != nil {
		t.Fatal(err)
	}
	return received
}

func fits(t *testing.T, size, limit int) {
	t.Helper()
	t.Logf("%d bytes, of %d", size, limit)
	if size > limit {
		t.Error("it does not fit")
	}
}
