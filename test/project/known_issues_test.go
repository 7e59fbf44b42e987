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
	causeLine  = regexp.MustCompile(`(?m)^- (.+?): (.+(?:\n  .*)*)`)
	issueEntry = regexp.MustCompile(`(?m)^- \*\*([A-Z]+\d+)\*\* \((\w+),.*(?:\n  .*)*`)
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

// The README has a line for each cause, with the IDs of its issues. Those that give wrong answers are in bold, and come first.
func TestTheReadmeListsEveryKnownIssueWorstFirst(t *testing.T) {
	var described, listed []string
	mildness := map[string]int{}
	for _, section := range strings.Split(rig.ReadFile(t, "../../docs/known-issues.md"), "\n## ")[1:] {
		cause, _, _ := strings.Cut(section, "\n")
		for _, entry := range issueEntry.FindAllStringSubmatch(section, -1) {
			id := entry[1]
			if entry[2] == "wrong" {
				id = "**" + id + "**"
			}
			described = append(described, cause+": "+id)
			mildness[id] = slices.Index([]string{"wrong", "time", "service"}, entry[2])
		}
	}

	_, section, _ := strings.Cut(rig.ReadFile(t, "../../README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	expectWorstFirst := func(ids []string) {
		if !slices.IsSortedFunc(ids, func(a, b string) int { return mildness[a] - mildness[b] }) {
			t.Errorf("the README lists a milder issue before a worse one: %v", ids)
		}
	}
	var worstOfEach []string
	for _, line := range causeLine.FindAllStringSubmatch(section, -1) {
		ids := strings.Fields(line[2])
		for _, id := range ids {
			listed = append(listed, line[1]+": "+id)
		}
		expectWorstFirst(ids)
		worstOfEach = append(worstOfEach, ids[0])
	}
	expectWorstFirst(worstOfEach)
	expectSame(t, listed, "in the README", described, "in the known issues")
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
var withoutATest = []string{"CE1", "P272", "P285", "P350"}

func TestEveryKnownIssueNamesATest(t *testing.T) {
	var lacking []string
	for _, entry := range issueEntry.FindAllStringSubmatch(rig.ReadFile(t, "../../docs/known-issues.md"), -1) {
		if !quotedTest.MatchString(entry[0]) {
			lacking = append(lacking, entry[1])
		}
	}
	expectSame(t, lacking, "without a test", withoutATest, "listed in withoutATest")
}
