package api

import (
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/address"
	"github.com/ledgerline/tso/internal/base/assert"
)

// Whoever sends a parameter relies on it. One that was ignored would leave its sender with a timestamp of another cluster, or
// with values that it was not given. So the API refuses what it does not understand. Probes, scrapes and the page do not: they
// give no timestamp, and other programs add parameters to them.

// taking guards a handler that takes no body, and only the parameters of an example query. One may be repeated if it is there.
func taking(handle http.HandlerFunc, example string) http.HandlerFunc {
	known := assert.Must(url.ParseQuery(example))
	return func(w http.ResponseWriter, r *http.Request) {
		if err := checkParameters(r, known, example); err != nil {
			writeFailure(w, err)
			return
		}
		handle(w, r)
	}
}

func checkParameters(r *http.Request, known url.Values, example string) error {
	refuse := func(problem string, args ...any) error {
		return status.Errorf(codes.InvalidArgument, problem+"; the request takes only a query, as in ?"+strings.ReplaceAll(example, "&", " and "), args...)
	}
	if r.ContentLength != 0 {
		body, _ := io.ReadAll(io.LimitReader(r.Body, maxClientMessageBytes))
		if strings.Trim(string(body), "{} \r\n") != "" || len(body) == maxClientMessageBytes {
			return refuse("there must be no body")
		}
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return refuse("the query is malformed: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !known.Has(name) {
			return refuse("there is no parameter %.40q", name)
		}
		if len(query[name]) > 1 && len(known[name]) == 1 {
			return refuse("the parameter %s is repeated", name)
		}
	}
	return checkHeaders(r.Header)
}

// checkHeaders refuses a misspelling of the header that names the cluster, in HTTP or in gRPC. Other headers may be a proxy's.
func checkHeaders(headers map[string][]string) error {
	for name := range headers {
		if !strings.EqualFold(name, admin.ClusterKey) && address.Resembles(name, admin.ClusterKey) {
			return status.Errorf(codes.InvalidArgument, "there is no header %.40q; the one that names the cluster is %s", name, admin.ClusterKey)
		}
	}
	return nil
}
