package wire

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func oustedUpTo(n int) (list Ousted) {
	for tag := range uint16(n) {
		list = list.With(1 + tag)
	}
	return list
}

func oustedIn(t *testing.T, datagram []byte) []uint16 {
	t.Helper()
	replies, err := ParseReplies(nil, datagram)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(replies[0].Ousted.Tags())
}

func TestAnswersNameTheOustedServersAsFarAsThereIsRoom(t *testing.T) {
	reply := issued
	reply.Ousted = oustedUpTo(20)
	for _, c := range []struct{ room, answers, want int }{
		{LeastRoom, 1, 0}, {LeastRoom + 5, 1, 2}, {UsualRoom, 1, 16}, {LeastRoom, 2, 16},
	} {
		if got := oustedIn(t, encodeReplies(nil, c.room, slices.Repeat([]Reply{reply}, c.answers)...)); len(got) != c.want {
			t.Errorf("%d answers with a room of %d name %v; want %d servers", c.answers, c.room, got, c.want)
		}
	}
}

func TestSomeDatagramsNameAllOfALongList(t *testing.T) {
	random, heard, reply := rand.New(rand.NewPCG(1, 2)), map[uint16]bool{}, issued
	reply.Ousted = oustedUpTo(40)
	for range 20 {
		reply.ID = RequestID(random.Uint64())
		for _, tag := range oustedIn(t, encodeReplies(nil, UsualRoom, reply)) {
			heard[tag] = true
		}
	}
	if len(heard) != 40 {
		t.Errorf("heard of %d servers of 40", len(heard))
	}
}

// Every request is acknowledged, and the answers leave in any number of datagrams. Some leave with the acknowledgements.
func TestListOfOustedServersNeverMakesRepliesLargerThanTheirRequests(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kinds := []Reply{issued, redirect, withForwarder(issued, "10.0.0.3:7101"), largestReply(), {Verdict: Bounded}, {Verdict: Refused}}
	for range 20_000 {
		requests, room, list := 1+random.IntN(4), LeastRoom+random.IntN(90), oustedUpTo(random.IntN(30))
		acknowledgement := parked
		acknowledgement.Ousted = list
		datagrams := [][]Reply{slices.Repeat([]Reply{acknowledgement}, requests)}
		for range requests {
			if random.IntN(3) > 0 {
				datagrams = append(datagrams, nil)
			}
			answer, last := kinds[random.IntN(len(kinds))], &datagrams[len(datagrams)-1]
			answer.Ousted, answer.Milestone.Change = list, random.Uint64N(2)
			*last = append(*last, answer)
		}
		sent := 0
		for _, replies := range datagrams {
			sent += len(encodeReplies(nil, room, replies...)) + EnvelopeBytes
		}
		if limit := DatagramBytes(requests, room) + EnvelopeBytes; sent > limit {
			t.Fatalf("%d bytes answer %d: %+v", sent, limit, datagrams)
		}
	}
}
