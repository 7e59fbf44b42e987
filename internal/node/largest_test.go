package node

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/slowdown"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/net/transport"
)

const maxAncestry = 3*view.MaxMembers + 2

// longest has the limit of each list, map and long string in a message. A zero means that no sender sets the field there.
var longest = map[string]int{
	"Message.Requests": msg.MaxBatch, "Message.Replies": msg.MaxBatch, "Message.Watch": msg.MaxWatched, "Message.Savings": msg.MaxSavings,
	"Message.HaveFiles": ids.MaxServers,
	"Route.Members":     ids.GroupSize, "MovedTo.Store": cells.MaxAddresses,

	"Membership.Members": view.MaxMembers, "Membership.Unsaved": view.MaxMembers + 2, "Membership.Earlier": ids.MaxChanges,
	"Succession.Ancestry": maxAncestry, "Descent.Ancestry": maxAncestry, "Descent.Cells": catalog.CellsInDescent, "Contact.Members": cells.MaxAddresses,

	"Recollection.Advanced": msg.MaxAdvanced, "Recollection.Cells": catalog.CellsInDescent, "Recollection.RevokedKeys": ids.KeptRevokedKeys,
	"Files.Recollections": msg.MaxRecollections, "Files.Recollections.RevokedKeys": 0, "Files.RevokedKeys": ids.KeptRevokedKeys, "Files.Trouble": msg.MaxTroubleBytes,

	"Proposal.Raise": catalog.MaxGroups, "Proposal.Claim": catalog.MaxGroups, "Closing.Taken": catalog.MaxGroups, "Raised.Ceilings": catalog.MaxGroups,

	"Load.Groups": catalog.MaxGroups, "Load.Groups.Tenant": 0, "Load.Groups.Values": 0, "Load.Tenants": msg.MaxReported,
	"ZoneLoad.Groups": msg.MaxZoneRates, "ZoneLoad.Strays": msg.MaxStrays,
	"Load.Slowdowns": len(slowdown.Causes), "Record.Tenants": 64, "Record.Groups": 128, "Record.Servers": 8, "Record.Evidence": 200,

	"Heartbeat.Peers": view.MaxMembers + 1, "Heartbeat.Echoes": view.MaxMembers + 2, "Heartbeat.Direct": view.MaxMembers + 2,
	"Heartbeat.Steady": view.MaxMembers + 2, "Heartbeat.SendingTo": view.MaxMembers + 2,
	"Heartbeat.Suspects": ids.MaxServers, "Heartbeat.Released": ids.MaxServers, "Heartbeat.Taken": ids.MaxServers,
	"Reserve.Places": 4096, "Diskless.Savers": view.MaxMembers,
}

// fillLargest gives a value the longest encoding that it can have. Within is the field that holds it.
func fillLargest(t *testing.T, v reflect.Value, within string) {
	length, bounded := longest[within]
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(math.MaxUint64 >> (64 - v.Type().Bits()))
	case reflect.Int, reflect.Int32, reflect.Int64:
		v.SetInt(math.MaxInt64 >> (64 - v.Type().Bits()))
	case reflect.String:
		if !bounded || v.Type() == reflect.TypeFor[ids.Address]() {
			length = ids.MaxNameBytes
		}
		v.SetString(strings.Repeat("a", length))
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fillLargest(t, v.Elem(), within)
	case reflect.Struct:
		for field := range v.Type().Fields() {
			if length, bounded := longest[within+"."+field.Name]; field.IsExported() && field.Tag.Get("cbor") != "-" && (!bounded || length > 0) {
				fillLargest(t, v.FieldByIndex(field.Index), v.Type().Name()+"."+field.Name)
			}
		}
	case reflect.Array:
		for i := range v.Len() {
			fillLargest(t, v.Index(i), within)
		}
	case reflect.Slice, reflect.Map:
		if !bounded {
			t.Fatalf("%s has no limit in this test", within)
		}
		fillCollection(t, v, within, length)
	default:
		t.Fatalf("%s is a %v", within, v.Kind())
	}
}

func fillCollection(t *testing.T, v reflect.Value, within string, length int) {
	element := reflect.New(v.Type().Elem()).Elem()
	fillLargest(t, element, within)
	if v.Kind() == reflect.Map {
		v.Set(reflect.MakeMapWithSize(v.Type(), length))
	}
	for i := range uint64(length) {
		if v.Kind() == reflect.Slice {
			v.Set(reflect.Append(v, element))
		} else {
			v.SetMapIndex(reflect.ValueOf(math.MaxUint64-i).Convert(v.Type().Key()), element)
		}
	}
}

func expectRead(t *testing.T, m *msg.Message, senders trust.Role) {
	t.Helper()
	payload := m.Encode()
	for role, limit := range map[trust.Role]int{trust.Server: transport.MaxServerBytes, trust.Store: transport.MaxPayloadBytes} {
		if !role.In(senders) {
			continue
		}
		if _, err := ReadMessage(role, payload); err != nil || len(payload) > limit {
			t.Errorf("a %v's message has %d bytes, of %d at most, and got %v", role, len(payload), limit, err)
		}
	}
}

func TestLargestValueOfEveryFieldIsRead(t *testing.T) {
	for _, field := range messageFields {
		switch field.Name {
		case "Raft", "JoinReply", "Forward", "Deltas", "Detour": // See TestLargestCatalogFitsAllThatCarriesIt.
			continue
		}
		if field.Tag.Get("cbor") == "-" { // Renewals and grants are datagrams: see msg/layout.go.
			continue
		}
		t.Run(field.Name, func(t *testing.T) {
			m := &msg.Message{Cluster: math.MaxUint64}
			fillLargest(t, reflect.ValueOf(m).Elem().FieldByIndex(field.Index), "Message."+field.Name)
			if m.Proposal == nil {
				expectRead(t, m, field.senders)
				return
			}
			whole := *m.Proposal // A proposal has one list at most.
			m.Proposal.Raise, m.Proposal.Claim, m.Proposal.Closing = whole.Raise, nil, nil
			expectRead(t, m, field.senders)
			m.Proposal.Raise, m.Proposal.Claim = nil, whole.Claim
			expectRead(t, m, field.senders)
			m.Proposal.Claim, m.Proposal.Closing = nil, whole.Closing
			expectRead(t, m, field.senders)
		})
	}
}

func TestLargestAbridgedRecollectionFitsAReleasedMember(t *testing.T) {
	m := new(msg.Message)
	fillLargest(t, reflect.ValueOf(&m.Recollection).Elem(), "Message.Recollection")
	m.Recollection.RevokedKeys = m.Recollection.RevokedKeys[:msg.MaxAbridgedKeys]
	if size := len(m.Encode()); size > 32<<10 {
		t.Errorf("it has %d bytes", size)
	}
}
