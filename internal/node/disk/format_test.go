package disk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/core/raftlog"
)

func snapshot(index, term uint64) *pb.Snapshot {
	return &pb.Snapshot{Data: []byte("catalog"), Metadata: &pb.SnapshotMetadata{Index: &index, Term: &term}}
}

// entries returns one entry for each term, numbered from first.
func entries(first uint64, terms ...uint64) (list []*pb.Entry) {
	for i, term := range terms {
		list = append(list, &pb.Entry{Index: new(first + uint64(i)), Term: &term, Data: []byte("command")})
	}
	return list
}

func state(term, vote, commit uint64) *pb.HardState {
	return &pb.HardState{Term: &term, Vote: &vote, Commit: &commit}
}

func fileOf(writes ...raftlog.Write) (file []byte) {
	for _, w := range writes {
		file = append(file, raftlog.Encode(w)...)
	}
	return file
}

// describe writes positions in the log as index/term.
func describe(image raftlog.Image) string {
	if image.Snapshot == nil {
		return "empty"
	}
	base, hard := image.Snapshot.GetMetadata(), image.HardState
	text := fmt.Sprintf("%s@%d/%d", image.Snapshot.GetData(), base.GetIndex(), base.GetTerm())
	for _, entry := range image.Entries {
		text += fmt.Sprintf(" %d/%d", entry.GetIndex(), entry.GetTerm())
	}
	return text + fmt.Sprintf(" term=%d vote=%d commit=%d", hard.GetTerm(), hard.GetVote(), hard.GetCommit())
}

// A member appends three entries, votes in a new term, and has two of them overwritten by the new leader.
var (
	earlierWrites = []raftlog.Write{
		{Snapshot: snapshot(5, 1), HardState: state(1, 0, 5)},
		{Entries: entries(6, 1, 1, 1)},
		{HardState: state(2, 3, 6)},
		{Entries: entries(7, 2)},
	}
	beforeEnding = "catalog@5/1 6/1 7/1 8/1 term=2 vote=3 commit=6"
	ending       = "catalog@5/1 6/1 7/2 term=2 vote=3 commit=6"
)

func TestATearAnywhereInTheLastWriteLosesOnlyThatWrite(t *testing.T) {
	file, synced := fileOf(earlierWrites...), len(fileOf(earlierWrites[:3]...))
	for cut := synced; cut < len(file); cut++ {
		holed := slices.Clone(file)
		clear(holed[synced : cut+1])
		for name, torn := range map[string][]byte{
			"cut short":      file[:cut],
			"ending in junk": append(slices.Clone(file[:cut]), bytes.Repeat([]byte{0xEE}, 100)...),
			"with a hole":    holed,
		} {
			if image, valid, err := raftlog.Decode(torn); err != nil || valid != synced || describe(image) != beforeEnding {
				t.Fatalf("%s at byte %d: %s, %d valid, %v; want %s, %d valid", name, cut, describe(image), valid, err, beforeEnding, synced)
			}
		}
	}
}

func TestEveryFlippedBitBeforeTheLastWriteIsDamage(t *testing.T) {
	for _, c := range []struct{ all, flipped []raftlog.Write }{{earlierWrites, earlierWrites[:3]}, {earlierWrites[:1], earlierWrites[:1]}} {
		for bit := range 8 * len(fileOf(c.flipped...)) {
			file := fileOf(c.all...)
			file[bit/8] ^= 1 << (bit % 8)
			if image, _, err := raftlog.Decode(file); !errors.Is(err, raftlog.ErrDamaged) {
				t.Fatalf("with a bit of byte %d flipped: %s, %v; want %v", bit/8, describe(image), err, raftlog.ErrDamaged)
			}
		}
	}
}

func TestALogThatMakesNoSenseIsDamage(t *testing.T) {
	start := raftlog.Write{Snapshot: snapshot(5, 2), HardState: state(2, 0, 5)}
	for name, file := range map[string][]byte{
		"no snapshot":            fileOf(raftlog.Write{Entries: entries(1, 1)}),
		"gap after the snapshot": fileOf(start, raftlog.Write{Entries: entries(7, 2)}),
		"gap between writes":     fileOf(start, raftlog.Write{Entries: entries(6, 2)}, raftlog.Write{Entries: entries(8, 2)}),
		"commit beyond the end":  fileOf(start, raftlog.Write{HardState: state(2, 0, 6)}),
		"entry's term falls":     fileOf(start, raftlog.Write{Entries: entries(6, 1)}),
		"member's term falls":    fileOf(start, raftlog.Write{HardState: state(1, 0, 5)}),
	} {
		if image, _, err := raftlog.Decode(file); !errors.Is(err, raftlog.ErrDamaged) {
			t.Errorf("%s: %s, %v; want %v", name, describe(image), err, raftlog.ErrDamaged)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(fileOf(earlierWrites...))
	f.Add(fileOf(earlierWrites...)[:100])
	f.Add(raftlog.Encode(raftlog.Write{Snapshot: snapshot(1, 1), Entries: entries(1, 1, 2), HardState: state(2, 1, 0)})[raftlog.HeaderBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		// The fuzzer cannot guess checksums, so also try its bytes as the body of a valid record.
		checksummed := append(make([]byte, raftlog.HeaderBytes), data...)
		raftlog.WriteHeader(checksummed, raftlog.Version)
		for _, file := range [][]byte{data, checksummed, append(fileOf(earlierWrites...), checksummed...)} {
			image, valid, err := raftlog.Decode(file)
			if err != nil && !errors.Is(err, raftlog.ErrDamaged) && !errors.Is(err, raftlog.ErrVersion) {
				t.Fatalf("untyped error: %v", err)
			}
			if image.Snapshot == nil {
				continue
			}
			for _, same := range [][]byte{file[:valid], raftlog.Encode(raftlog.Write(image))} {
				if again, n, err := raftlog.Decode(same); err != nil || n != len(same) || describe(again) != describe(image) {
					t.Fatalf("%s came back as %s, %v", describe(image), describe(again), err)
				}
			}
		}
	})
}
