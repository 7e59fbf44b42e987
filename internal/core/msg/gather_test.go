package msg

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

// gatheredMessages returns a message of each kind in which every field is set, and the lists are as long as can be sent.
func gatheredMessages() []*Message {
	var offer Offer
	var receipt Receipt
	fill(reflect.ValueOf(&offer).Elem(), 1<<62)
	fill(reflect.ValueOf(&receipt).Elem(), 1<<62)
	short := offer
	clear(short.Earlier[1:])
	return []*Message{
		{Cluster: 7, Offer: &Offers{Roster: 1, KeysAt: 2, List: []Offer{offer}}},
		{Cluster: 7, Bundle: &Offers{Roster: 1, KeysAt: 2, List: slices.Repeat([]Offer{short}, (MaxGatheredBytes-GatheredHeadBytes)/short.Bytes())}},
		{Cluster: 7, Receipts: &Receipts{Roster: 1, Time: 2, Sharing: 3, List: slices.Repeat([]Receipt{receipt}, MaxOffers)}},
	}
}

func TestEveryFieldOfAGatheredRoundArrivesInOneDatagram(t *testing.T) {
	for _, sent := range gatheredMessages() {
		data := sent.Encode()
		got, err := Decode(data)
		if err != nil || !reflect.DeepEqual(got, sent) || len(data) > MaxGatheredBytes {
			t.Errorf("%d bytes of kind %x came back as %+v %+v %+v (%v)", len(data), data[0], got.Offer, got.Bundle, got.Receipts, err)
		}
	}
}

func TestAGatheredRoundOfTheWrongSizeOrVersionIsRefused(t *testing.T) {
	for _, sent := range gatheredMessages() {
		data := sent.Encode()
		for size := range len(data) + 2 {
			if _, err := Decode(append(data, 0)[:size]); (err == nil) != (size == len(data)) {
				t.Fatalf("%d bytes of %x: %v", size, data, err)
			}
		}
		data[layoutAt] = 99
		if _, err := Decode(data); err == nil || !strings.Contains(err.Error(), "version 99") {
			t.Fatalf("version 99: %v", err)
		}
	}
}

func TestOffersThatAreDecodedIntoUsedMemoryKeepNoEarlierLink(t *testing.T) {
	messages := gatheredMessages()
	used := messages[0].Offer
	messages[1].Bundle.List = messages[1].Bundle.List[:1]
	if _, err := used.Decode(messages[1].Encode()); err != nil || !reflect.DeepEqual(used, messages[1].Bundle) {
		t.Errorf("got %+v (%v)", used, err)
	}
}
