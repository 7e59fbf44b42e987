package api

import (
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/store"
)

func TestPageShowsWhatIsDownAndEscapesWhatServersSay(t *testing.T) {
	var html strings.Builder
	err := page.Execute(&html, store.Status{
		Members: []store.MemberStatus{{Address: "127.0.0.1:7001"}},
		Servers: []store.ServerStatus{{Server: catalog.Server{Zone: "<script>"}}},
	})
	for _, want := range []string{"No leader", "unreachable", "down", "&lt;script&gt;"} {
		if err != nil || !strings.Contains(html.String(), want) {
			t.Fatalf("the page lacks %q (%v):\n%s", want, err, &html)
		}
	}
}
