package project

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

var (
	issueLine  = regexp.MustCompile(`(?m)^- \*\*([A-Z]+\d+)\*\* `)
	issueEntry = regexp.MustCompile(issueLine.String() + `\((\w+),.*(?:\n  .*)*`)
	quotedTest = regexp.MustCompile("`(Test\\w+)`")
	function   = regexp.MustCompile(`(?m)^func (?:\(.*?\) )?(\w+).*(?:\n+\t.*)*`)
	knownMark  = regexp.MustCompile(`\bknownbug\.\w+\(t\b`)
)

// captured returns the first group of each match.
func captured(pattern *regexp.Regexp, text string) (all []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		all = append(all, match[1])
	}
	return all
}

func expectSame(t *testing.T, a []string, inA string, b []string, inB string) {
	t.Helper()
	for _, item := range slices.Concat(a, b) {
		if !slices.Contains(b, item) {
			t.Errorf("%s is %s, but not %s", item, inA, inB)
		}
		if !slices.Contains(a, item) {
			t.Errorf("%s is %s, but not %s", item, inB, inA)
		}
	}
	if len(a) == 0 {
		t.Errorf("nothing is %s", inA)
	}
}

func TestTheReadmeListsEveryKnownIssueWorstFirst(t *testing.T) {
	document := rig.ReadFile(t, "../../docs/known-issues.md")
	listed := captured(issueLine, rig.ReadFile(t, "../../README.md"))
	expectSame(t, listed, "in the README", captured(issueEntry, document), "in the known issues")

	mildness := map[string]int{}
	for _, entry := range issueEntry.FindAllStringSubmatch(document, -1) {
		mildness[entry[1]] = slices.Index([]string{"wrong", "time", "service"}, entry[2])
	}
	for i := 1; i < len(listed); i++ {
		if mildness[listed[i]] < mildness[listed[i-1]] {
			t.Errorf("the README lists %s after the milder %s", listed[i], listed[i-1])
		}
	}
}

func TestTheKnownIssuesNameJustTheTestsThatAreExpectedToFail(t *testing.T) {
	var marked []string
	assert.NoError(filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if !strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, source := range function.FindAllStringSubmatch(rig.ReadFile(t, path), -1) {
			if knownMark.MatchString(source[0]) {
				marked = append(marked, source[1])
			}
		}
		return err
	}))
	document := rig.ReadFile(t, "../../docs/known-issues.md")
	expectSame(t, marked, "marked as a known bug", captured(quotedTest, document), "named in the known issues")
}

// withoutATest lists the known issues that no test shows. Each entry says so, and how the bug is known.
var withoutATest = []string{"P272", "P285"}

func TestEveryKnownIssueNamesATest(t *testing.T) {
	var lacking []string
	for _, entry := range issueEntry.FindAllStringSubmatch(rig.ReadFile(t, "../../docs/known-issues.md"), -1) {
		if !quotedTest.MatchString(entry[0]) {
			lacking = append(lacking, entry[1])
		}
	}
	expectSame(t, lacking, "without a test", withoutATest, "listed in withoutATest")
}
