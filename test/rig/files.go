package rig

import (
	"os"
	"regexp"
	"testing"
)

const (
	Module   = "github.com/ledgerline/tso"
	Internal = Module + "/internal/"
)

var (
	IndentedShellBlock = regexp.MustCompile("(?ms)^ *```sh\n(.*?)^ *```")
	PrintedBound       = regexp.MustCompile(`no timestamp exceeded (\d+)`)
)

func ReadFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}
