package bench

import "fmt"

// Share is one generator's part of a workload: some of the clients, and their
// part of the rate. The zero Share is the whole.
type Share struct {
	Index int // From 0.
	Of    int
}

// ParseShare is the inverse of String.
func ParseShare(text string) (s Share, err error) {
	if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &s.Index, &s.Of); err != nil || s.Index < 0 || s.Index >= s.Of {
		return Share{}, fmt.Errorf("share is %q, and must be i/n, with i from 0 to n-1", text)
	}
	return s, nil
}

func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Index, s.Of) }

// clients returns which of a workload's clients belong to the share.
func (s Share) clients(all int) (from, to int) {
	if s.Of == 0 {
		return 0, all
	}
	return all * s.Index / s.Of, all * (s.Index + 1) / s.Of
}
