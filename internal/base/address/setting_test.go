package address_test

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/address"
)

func TestASettingIsReadAsItWasMeantOrRefused(t *testing.T) {
	for meant, spellings := range map[string][]string{
		"z0":        {"z0", `"z0"`, "'z0'", "“z0”", "\ufeff z0\u00a0\r", "z0 # rack 4\r", "z0\t#", `"z0" #4`, `"z0" # it's "new"`},
		"":          {"", `""`, "''", "# none"},
		"rack #4":   {`"rack #4"`},
		"a # b":     {`"a # b"`},
		"z#0":       {"z#0"},
		"~/$a":      {"'~/$a'"},
		"o'hare 2$": {"o'hare 2$"},
	} {
		for _, text := range spellings {
			if got, err := address.Setting(text); got != meant || err != nil {
				t.Errorf("%q is read as %q, %v; want %q", text, got, err, meant)
			}
		}
	}
	for _, text := range []string{`"z0`, `z0'`, `"a"b`, `"'z0'"`, "`z0`", "z0 #4", "z0 ; rack", "z0,", "${ZONE}", `"$HOME/d"`, "~", "--insecure", "z\x1b0",
		"\"z0\" # one\n\"z1\" # two", "\"z0\" # one\r\"z1\""} {
		if got, err := address.Setting(text); err == nil {
			t.Errorf("%q is read as %q; want a refusal", text, got)
		}
	}
}

func TestOnlyANearMissResemblesAName(t *testing.T) {
	for typed, want := range map[string]bool{
		"TSO_ZOEN": true, "TSO_ZON": true, "TSO_ZONES": true, "TSO_ZINE": true, "tso-zone": true, "TSO_ZONE ": true, "export TSO_ZONE": true, "TSO_ZONE_NAME": true,
		"TSO_HOME": false, "ZONE": false, "ISO_ZONE": false, "MY_TSO_ZONE": false, "TSO": false,
	} {
		if address.Resembles(typed, "TSO_ZONE") != want {
			t.Errorf("that %q resembles TSO_ZONE is %v", typed, !want)
		}
	}
}
