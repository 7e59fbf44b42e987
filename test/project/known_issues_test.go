package project

import (
	"fmt"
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
	causeLine      = regexp.MustCompile(`(?m)^- \*(.+?):\* (.+(?:\n  .*)*)`)
	describedIssue = regexp.MustCompile(`^(?:\S+ ){3,}\(([A-Z]+\d+)\)\.?$`)
	issueEntry     = regexp.MustCompile(`(?m)^- \*\*([A-Z]+\d+)\*\* \((\w+),.*(?:\n  .*)*`)
	quotedTest     = regexp.MustCompile("`(Test\\w+)`")
	function       = regexp.MustCompile(`(?m)^func (?:\(.*?\) )?(\w+).*(?:\n+\t.*)*`)
	knownMark      = regexp.MustCompile(`\bknownbug\.\w+\(t\b`)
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

// harms are the labels of the known issues, worst first, and the README's heading for each.
var harms = []struct{ label, heading string }{
	{"wrong", "A timestamp can repeat or go back, or a command be lost."},
	{"time", "Timestamps keep their order, but stray from real time."},
	{"service", "Callers are late or refused."},
	{"report", "Operators are misled."},
}

// Under each heading the README has a line for each cause, with a few words on each issue, and its ID.
func TestTheReadmeDescribesEveryKnownIssueWorstFirst(t *testing.T) {
	var described, listed []string
	for _, section := range strings.Split(rig.ReadFile(t, "../../docs/known-issues.md"), "\n## ")[1:] {
		cause, _, _ := strings.Cut(section, "\n")
		for _, entry := range issueEntry.FindAllStringSubmatch(section, -1) {
			described = append(described, fmt.Sprintf("%s (%s; %s)", entry[1], entry[2], cause))
		}
	}

	_, section, _ := strings.Cut(rig.ReadFile(t, "../../README.md"), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	parts := strings.Split(section, "\n**")[1:]
	if len(parts) != len(harms) {
		t.Fatalf("the README's known issues have %d headings; want %v", len(parts), harms)
	}
	for i, harm := range harms {
		if !strings.HasPrefix(parts[i], harm.heading+"**") {
			t.Errorf("heading %d of the README's known issues is not %q", i+1, harm.heading)
		}
		for _, line := range causeLine.FindAllStringSubmatch(parts[i], -1) {
			for item := range strings.SplitSeq(line[2], ";") {
				id := captured(describedIssue, strings.Join(strings.Fields(item), " "))
				if id == nil {
					t.Fatalf("%q in the README is not three words or more, and an ID", item)
				}
				listed = append(listed, fmt.Sprintf("%s (%s; %s)", id[0], harm.label, line[1]))
			}
		}
	}
	expectSame(t, listed, "in the README", described, "in the known issues")
	if len(listed) != len(described) {
		t.Errorf("the README lists %d issues, and the known issues %d", len(listed), len(described))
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
var withoutATest = []string{"P285", "P350"}

func TestEveryKnownIssueNamesATest(t *testing.T) {
	var lacking []string
	for _, entry := range issueEntry.FindAllStringSubmatch(rig.ReadFile(t, "../../docs/known-issues.md"), -1) {
		if !quotedTest.MatchString(entry[0]) {
			lacking = append(lacking, entry[1])
		}
	}
	expectSame(t, lacking, "without a test", withoutATest, "listed in withoutATest")
}
