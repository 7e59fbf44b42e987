package address

import (
	"slices"
	"strings"
	"testing"
)

func TestAListIsReadAsPeopleTypeAndSaveIt(t *testing.T) {
	want := []string{"db-1.example:7001", "[fd09::2]:7001"}
	for _, list := range []string{
		"db-1.example:7001,[fd09::2]:7001",
		" db-1.example:7001 , [fd09::2]:7001, ",
		"db-1.example:7001 [fd09::2]:7001",
		"db-1.example:7001;[fd09::2]:7001;",
		"\ufeffdb-1.example:7001\r\n[fd09::2]:7001\r\n",
		"db-1.example:7001,\u00a0\t[fd09::2]:7001",
		`"db-1.example:7001,[fd09::2]:7001"`,
		"https://db-1.example:7001/,HTTP://[fd09::2]:7001",
		"dns:///db-1.example,[fd09::2]",
		"db-1.example,fd09::2",
	} {
		if got, err := ParseList(StorePort, list); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q is read as %q, %v", list, got, err)
		}
	}
}

func TestAnAddressThatCannotWorkIsRefusedWithTheReason(t *testing.T) {
	for text, reason := range map[string]string{
		"":                               "not one",
		"a:1,b:1":                        "not one",
		"db1":                            "no port",
		"db1:":                           "no port",
		"db1:0":                          "no usable port",
		"db1:70001":                      "up to 65535",
		"db1:-1":                         "up to 65535",
		"db1:7oo1":                       "up to 65535",
		"db1:7001:7002":                  "too many colons",
		"fd09::1:7001":                   "[fd09::1]:7001",
		"[fd09::1:7001":                  "missing ']'",
		"10.0.0.256:7001":                "neither an IP nor",
		"10.0.1:7001":                    "neither an IP nor",
		"db..example:7001":               "neither an IP nor",
		"$(POD).tso:7001":                "neither an IP nor",
		"0.0.0.0:7001":                   "no one machine",
		"[::]:7001":                      "no one machine",
		":7001":                          "no one machine",
		"ftp://db1:7001":                 "leave out ftp://",
		"http://db1:7001/v1":             "path",
		"alice@db1:7001":                 "user",
		strings.Repeat("a.", 70) + "b:1": "over 128 bytes",
	} {
		if got, err := Parse(NoPort, text); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%q is read as %q, %v; want a refusal with %q", text, got, err, reason)
		}
	}
}

// Disks and certificates know a process by the text of its address.
func TestAnAddressThatWorksKeepsItsSpelling(t *testing.T) {
	for _, text := range []string{"[10.0.0.5]:7001", "[db1]:7001", "db.1:7001", "10-0-0-5:7001", "123456789012:7001", "DB_1.Example.:07001"} {
		dialed, dialedErr := Parse(NoPort, text)
		bound, boundErr := ParseListen(NoPort, text)
		if dialed != text || bound != text {
			t.Errorf("%q is read as %q, %v, and to listen as %q, %v", text, dialed, dialedErr, bound, boundErr)
		}
	}
}

func TestANumberIsNotTakenForAHost(t *testing.T) {
	for _, text := range []string{"7001", "7001:7001", "10.0.0.1-4", "10.0.0.1."} {
		if got, err := Parse(StorePort, text); err == nil {
			t.Errorf("%q is read as %q", text, got)
		}
	}
}

func TestAListenerMayTakeEveryIPAndAnyPort(t *testing.T) {
	for text, want := range map[string]string{"0.0.0.0": "0.0.0.0:7101", "*:1": ":1", ":0": ":0", "::": "[::]:7101", "tcp://[::]:1\r": "[::]:1"} {
		if got, err := ParseListen(ServerPort, text); got != want {
			t.Errorf("%q is read as %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestHostsLoseTheirSchemesAndPorts(t *testing.T) {
	got, err := ParseHosts("https://lb.example:443, *.tso.test", "[fd09::1],")
	if want := []string{"lb.example", "*.tso.test", "fd09::1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestAnyIPIsAHost(t *testing.T) {
	want := []string{"2001:db8::a:1", "0.0.0.0"}
	if got, err := ParseHosts(want...); !slices.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestAnAddressIsFoundInAnotherSpelling(t *testing.T) {
	known := []string{"DB1:7001", "db2:7001", "[fd09::3]:7001"}
	for typed, want := range map[string]string{"db1:7001": known[0], "Db2.:7001": known[1], "[FD09:0::3]:7001": known[2], "DB2:7002": "DB2:7002"} {
		if got := AsIn(known, typed); got != want {
			t.Errorf("%q is taken for %q; want %q", typed, got, want)
		}
	}
}
