package api

import (
	_ "embed"
	"html/template"
	"net/http"

	"github.com/ledgerline/tso/internal/store"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Parse(pageSource))

func servePage(w http.ResponseWriter, status store.Status) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	page.Execute(w, status) // It fails only if the client has gone.
}
