package cli

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func TestATenantThatIsNamedTwiceIsReportedOnce(t *testing.T) {
	named, done := []uint64{7, 5, 7}, &tsov1.ChangeResponse{Compared: true}
	for _, r := range []result{created(named, 0, done), deleted(named, done)} {
		if text := string(assert.Must(json.Marshal(r.json))); !strings.Contains(text, "[5,7]") || !strings.HasSuffix(r.text, "tenants 5, 7") {
			t.Errorf("it prints %q, or %s", r.text, text)
		}
	}
}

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
