package cli

import (
	"slices"
	"strings"
	"testing"
)

// The commands print lists in this form, and people paste them.
func TestAListOfIDsMayHaveSpacesAfterItsCommas(t *testing.T) {
	if got, err := parseIDs("tenant", strings.Fields("1, 2,3, 4")); err != nil || !slices.Equal(got, []uint64{1, 2, 3, 4}) {
		t.Errorf("parseIDs = %v, %v", got, err)
	}
	for _, words := range [][]string{{"1", ""}, {"", "1"}, {"1,"}, {"1,,2"}, {"1,", ",", "2"}} { // A script's variable was empty.
		if got, err := parseIDs("tenant", words); err == nil {
			t.Errorf("%q was read as %v", words, got)
		}
	}
}
