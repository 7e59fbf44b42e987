package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strconv"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
)

// maxInputBytes is many times the size of any body that a call takes.
const maxInputBytes = 1 << 10

// conditions are the headers by which a caller would make its change depend on something. Whoever sends one relies on it.
var conditions = map[string]string{
	"If-None-Match": `to refuse a tenant that exists, send {"must_be_new": true}`, "If-Match": "a tenant has no ETag",
	admin.ClusterKey: "give the agent --cluster",
}

// readRequest returns a call's tenant and its body, which may be left out. It refuses whatever it would otherwise ignore.
func readRequest[Input any](r *http.Request) (_ tso.TenantID, input Input, _ error) {
	tenant, err := ids.Parse("tenant", r.PathValue("id"))
	if err != nil {
		return 0, input, fmt.Errorf("%w to 2^64-1; keep a table that gives each UUID or name such a number", err)
	}
	if r.URL.RawQuery != "" {
		return 0, input, fmt.Errorf("the call takes no query, but has %.60q; %s", r.URL.RawQuery, describeFields(fieldsOf(&input)))
	}
	for header, instead := range conditions {
		if r.Header.Get(header) != "" {
			return 0, input, fmt.Errorf("the call does not heed the header %s; %s", header, instead)
		}
	}
	// net/http drops the chunks of an HTTP/1.0 request, and the header that announces them.
	if !r.ProtoAtLeast(1, 1) && r.Method == http.MethodPut && r.Header.Get("Content-Length") == "" {
		return 0, input, errors.New("in HTTP/1.0, which has no chunks, a PUT needs the header Content-Length; give 0 if there is no body")
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxInputBytes))
	if err != nil {
		return 0, input, fmt.Errorf("the body, of at most %d bytes, could not be read: %w", maxInputBytes, err)
	}
	if len(bytes.TrimSpace(body)) > 0 {
		err = decodeObject(body, fieldsOf(&input))
	}
	return tso.TenantID(tenant), input, err
}

// field is a field of a call's input, by its name in JSON.
type field struct {
	name string
	into any
}

func fieldsOf(input any) (fields []field) {
	for declared, value := range reflect.ValueOf(input).Elem().Fields() {
		fields = append(fields, field{declared.Tag.Get("json"), value.Addr().Interface()})
	}
	return fields
}

func describeFields(fields []field) string {
	if len(fields) == 0 {
		return "it takes no body"
	}
	var names []string
	for _, f := range fields {
		names = append(names, f.name)
	}
	return fmt.Sprintf("its body is a JSON object, with the fields %q", names)
}

// decodeObject is stricter than json.Unmarshal, which passes over a null, an unknown field and one that is repeated. JavaScript
// writes null for a number that has gone wrong.
func decodeObject(body []byte, fields []field) error {
	if err := json.Unmarshal(body, new(map[string]json.RawMessage)); err != nil || bytes.TrimSpace(body)[0] != '{' {
		return fmt.Errorf("the call was sent %.60q, which is no JSON object; %s", body, describeFields(fields))
	}
	in, seen := json.NewDecoder(bytes.NewReader(body)), map[any]bool{}
	in.Token() // The body is known to be an object, so no read fails.
	for in.More() {
		var value json.RawMessage
		name, _ := in.Token()
		in.Decode(&value)
		at := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		switch {
		case at < 0:
			return fmt.Errorf("the call has no field %.40q; %s", name, describeFields(fields))
		case seen[name]:
			return fmt.Errorf("the field %q is repeated", name)
		case string(value) == "null" || json.Unmarshal(value, fields[at].into) != nil:
			return fmt.Errorf("%q is %.40s, but must be %s", name, value, describeType(fields[at].into))
		}
		seen[name] = true
	}
	return nil
}

func describeType(into any) string {
	switch into.(type) {
	case *decimal:
		return `a string of decimal digits below 2^64, such as "471600000000000000"; JavaScript would have rounded a number`
	case *bool:
		return "true or false"
	}
	return "a whole number from 0 to 4294967295"
}

// decimal is an ID or a timestamp. In JSON it is a string, because many readers and writers keep only 53 bits of a number.
type decimal uint64

func (d decimal) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(d), 10), nil }

func (d *decimal) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 64)
	*d = decimal(n)
	return err
}
