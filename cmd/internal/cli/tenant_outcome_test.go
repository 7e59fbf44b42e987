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

func TestAnIDWithGroupedDigitsNamesNoOtherTenants(t *testing.T) {
	for _, typed := range []string{"1,020", "1,507", "7 1,507\r", "12,345,678", "12,34,567", "1 020", "1,020,1,507", "1,507, 2,300", "1.020", "1'020",
		"\ufeff1,507\r", "1,507\u00a0", "1\u00a0 020"} {
		if got, err := parseIDs("tenant", strings.Split(typed, " ")); err == nil {
			t.Errorf("%q was read as %v", typed, got)
		}
	}
	for typed, want := range map[string][]uint64{
		"101 102": {101, 102}, "101, 102": {101, 102}, "7,13": {7, 13}, "1020,1507": {1020, 1507}, "001 002": {1, 2}, "\ufeff7 8\r": {7, 8},
	} {
		if got, err := parseIDs("tenant", strings.Split(typed, " ")); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q was read as %v, %v", typed, got, err)
		}
	}
}

// The help shows commas in these lists, so only a leading zero gives grouped digits away.
func TestAListThatTakesCommasRefusesOnlyWhatMustBeGroupedDigits(t *testing.T) {
	if got, err := parseListedIDs("tenant", []string{"101,102"}); err != nil || len(got) != 2 {
		t.Errorf("101,102 was read as %v, %v", got, err)
	}
	if got, err := parseListedIDs("tenant", []string{"1,020"}); err == nil {
		t.Errorf("1,020 was read as %v", got)
	}
	if got, err := (&certOptions{clients: []string{"billing=1,020"}}).identities(); err == nil {
		t.Errorf("a client of tenant 1,020 was read as %v", got)
	}
}
