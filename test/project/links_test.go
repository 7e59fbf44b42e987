package project

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/test/rig"
)

var (
	code        = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	localLink   = regexp.MustCompile(`\]\(([^():\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`[^\w -]`)
)

func prose(t *testing.T, path string) string {
	return code.ReplaceAllString(rig.ReadFile(t, path), "")
}

func anchors(t *testing.T, path string) (all []string) {
	for _, title := range captured(heading, prose(t, path)) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title), ""), " ", "-"))
	}
	return all
}

// The journal is left out, since its entries speak of the project as it was.
func TestEveryLinkInTheDocumentsLeadsSomewhere(t *testing.T) {
	assert.NoError(filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{"journal", "testdata", "target", "build", "dist"}, entry.Name()) {
			return fs.SkipDir
		}
		if !strings.HasSuffix(path, ".md") {
			return nil
		}
		for _, link := range captured(localLink, prose(t, path)) {
			file, anchor, _ := strings.Cut(link, "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", path, link)
			} else if anchor != "" && strings.HasSuffix(target, ".md") && !slices.Contains(anchors(t, target), anchor) {
				t.Errorf("%s links to %s, which has no such heading", path, link)
			}
		}
		return nil
	}))
}
