package identity

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

const ours, theirs, none = ids.ClusterID(1), ids.ClusterID(3), ids.ClusterID(0)

// said is a whole answer. Each address is one letter.
type said struct {
	from    ids.Address
	cluster ids.ClusterID
	had     string
}

func chooserFor(list string, answers ...said) *Chooser {
	var addresses []ids.Address
	for _, letter := range list {
		addresses = append(addresses, ids.Address(letter))
	}
	c := NewChooser(addresses)
	for _, a := range answers {
		for _, address := range addresses {
			c.Hear(a.from, a.cluster, address, strings.Contains(a.had, string(address)))
		}
	}
	return c
}

func keepAsking(c *Chooser, length time.Duration) {
	for waited := time.Duration(0); waited <= length; waited += 100 * time.Millisecond {
		c.NoteAsked(clock.Instant(time.Hour + waited))
	}
}

func TestChoice(t *testing.T) {
	for name, test := range map[string]struct {
		list          string
		answers       []said
		atOnce, later ids.ClusterID
	}{
		"one old address of six answers":     {"abcdef", []said{{"a", ours, "abcdef"}}, ours, ours},
		"an unlisted member has had all":     {"abc", []said{{"x", ours, "abc"}}, ours, ours},
		"only a stranger answers":            {"abc", []said{{"c", theirs, "c"}}, none, none},
		"a stranger has one of two":          {"ab", []said{{"b", theirs, "b"}}, none, none},
		"a stranger has half":                {"abcd", []said{{"c", theirs, "cd"}, {"d", theirs, "cd"}}, none, none},
		"a stranger has most, ours had all":  {"abcde", []said{{"a", ours, "abcde"}, {"c", theirs, "bcde"}}, ours, ours},
		"an address is repeated":             {"abccc", []said{{"c", theirs, "c"}}, none, none},
		"an address is mistyped":             {"abcd", []said{{"a", ours, "abc"}}, none, ours},
		"all answer, one for a stranger":     {"abc", []said{{"a", ours, "ab"}, {"b", ours, "ab"}, {"c", theirs, "c"}}, ours, ours},
		"a tie":                              {"abcd", []said{{"a", ours, "abc"}, {"d", theirs, "bcd"}}, none, none},
		"one alias answers":                  {"abc", []said{{"a", ours, ""}}, none, ours},
		"a stranger has one alias of four":   {"abcd", []said{{"a", theirs, ""}}, none, none},
		"a stranger has two aliases of six":  {"abcdef", []said{{"a", theirs, ""}, {"b", theirs, ""}}, none, none},
		"a tie of aliases":                   {"abcd", []said{{"a", ours, ""}, {"d", theirs, ""}}, none, none},
		"more aliases than a stranger":       {"abcdef", []said{{"a", ours, ""}, {"b", ours, ""}, {"c", ours, ""}, {"d", theirs, ""}}, none, ours},
		"a process of no cluster has no say": {"abc", []said{{"a", none, "abc"}}, none, none},
	} {
		c := chooserFor(test.list, test.answers...)
		atOnce, _ := c.Choice()
		keepAsking(c, aliasWait)
		if later, _ := c.Choice(); atOnce != test.atOnce || later != test.later {
			t.Errorf("%s: the choice is %d at once and %d later; want %d and %d", name, atOnce, later, test.atOnce, test.later)
		}
	}
}

func TestStrangerWhoseReplyIsLostDoesNotPassForAnAlias(t *testing.T) {
	c := chooserFor("abc")
	c.Hear("c", theirs, "a", false)
	c.Hear("c", theirs, "b", false)
	keepAsking(c, time.Minute)
	if cluster, _ := c.Choice(); cluster != none {
		t.Errorf("the choice is %d", cluster)
	}
}

func TestPauseDoesNotCountAsWaiting(t *testing.T) {
	c := chooserFor("abc", said{"c", theirs, "bc"})
	c.NoteAsked(clock.Instant(time.Hour))
	c.NoteAsked(clock.Instant(2 * time.Hour))
	if cluster, _ := c.Choice(); cluster != none {
		t.Errorf("the choice is %d, though the other addresses were asked only twice", cluster)
	}
}

func TestOutageDoesNotHandTheChoiceToAStranger(t *testing.T) {
	c := chooserFor("abc", said{"a", ours, "abc"})
	keepAsking(c, time.Hour)
	for _, address := range c.Addresses() {
		c.Hear("c", theirs, address, address != "a")
	}
	if cluster, _ := c.Choice(); cluster != ours {
		t.Errorf("the choice is %d", cluster)
	}
}
