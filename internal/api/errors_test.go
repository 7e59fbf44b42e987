package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// The example in C++ reads no chunks, and an error may quote a failure at each member.
func TestLongErrorStatesItsLength(t *testing.T) {
	response := httptest.NewRecorder()
	writeError(response, http.StatusServiceUnavailable, strings.Repeat("x", 5000))
	if got := response.Header().Get("Content-Length"); got != fmt.Sprint(response.Body.Len()) {
		t.Errorf("the body has %d bytes, and Content-Length is %q", response.Body.Len(), got)
	}
}
