package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"
)

// line is a Call as any program can write it, one JSON object a line:
//
//	{"client": 3, "tenant": 42, "first": "471600000000000000", "sent_ns": 1000, "received_ns": 9000}
//
// By default count is 1, due_ns is sent_ns, and outcome is "issued". Missing and
// unknown fields are errors: a misspelt time would let any history pass.
type line struct {
	Client   uint32         `json:"client"`
	Tenant   json.Number    `json:"tenant"` // A decimal string, or a number.
	First    json.Number    `json:"first"`  // Likewise.
	Count    uint32         `json:"count"`
	Due      *time.Duration `json:"due_ns"`
	Sent     *time.Duration `json:"sent_ns"`
	Received *time.Duration `json:"received_ns"`
	Outcome  Outcome        `json:"outcome"`
}

func readLines(r io.Reader) ([]Call, error) {
	var calls []Call
	scanner := bufio.NewScanner(r)
	for number := 1; scanner.Scan(); number++ {
		text := bytes.TrimSpace(scanner.Bytes())
		if len(text) == 0 {
			continue
		}
		call, err := parseLine(text)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		calls = append(calls, call)
	}
	return calls, scanner.Err()
}

func parseLine(text []byte) (Call, error) {
	l := line{Count: 1}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&l); err != nil {
		return Call{}, err
	}
	if decoder.InputOffset() < int64(len(text)) {
		return Call{}, errors.New("put each call on a line of its own")
	}
	if l.Tenant == "" || l.Sent == nil || l.Received == nil {
		return Call{}, errors.New(`a call needs "tenant", "sent_ns" and "received_ns"`)
	}
	tenant, err := strconv.ParseUint(l.Tenant.String(), 10, 64)
	if err != nil {
		return Call{}, fmt.Errorf(`a call needs a decimal ID as "tenant", not %q`, l.Tenant)
	}
	first, err := strconv.ParseUint(l.First.String(), 10, 64)
	if err != nil && l.Outcome == Issued {
		return Call{}, fmt.Errorf(`an issued call needs a decimal timestamp as "first", not %q`, l.First)
	}
	if l.Due == nil {
		l.Due = l.Sent
	}
	return Call{
		Client: l.Client, Tenant: tenant, First: first, Count: l.Count,
		Due: *l.Due, Sent: *l.Sent, Received: *l.Received, Outcome: l.Outcome,
	}, nil
}
