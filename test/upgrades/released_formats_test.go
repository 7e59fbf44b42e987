package upgrades

import (
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// A release keeps a list of the fields of everything that processes save or send, one to a line. If a Go name changes
// and no byte does, change the name in the list too.
func TestReleasedFormatsGainFieldsOnlyBehindAGate(t *testing.T) {
	rig.ForEachRelease(t, func(t *testing.T, dir string) {
		heading, list, _ := strings.Cut(rig.ReadFile(t, filepath.Join(dir, rig.FormatsFile)), "\n")
		var newest version.Cluster
		if _, err := fmt.Sscanf(heading, formatsHeading, &newest); err != nil {
			t.Fatal(err)
		}
		released, present := strings.Split(strings.TrimSpace(list), "\n"), fieldsAt(newest)
		for _, field := range released {
			if !slices.Contains(present, field) {
				t.Errorf("a released field has changed or is gone: %s", field)
			}
		}
		for _, field := range present {
			// Protobuf serves only clients and operators, who skip what they do not know.
			if !slices.Contains(released, field) && !strings.HasPrefix(field, "proto ") {
				t.Errorf("a new field must be left out while it is zero, and have a tag `since:\"%d\"` or higher: %s", newest+1, field)
			}
		}
	})
}

const formatsHeading = "cluster versions up to %d"

// fieldsAt lists the fields of every format, other than those that a gate keeps out of use at a version.
func fieldsAt(v version.Cluster) []string {
	fields := fieldList{at: v, found: map[string]bool{}}
	fields.addType(reflect.TypeFor[msg.Message]()) // It leads to log entries, deltas, backups, renewals and requests.
	fields.addType(reflect.TypeFor[catalog.Ledger]())
	if v >= version.Witnesses {
		fields.addType(reflect.TypeFor[server.Memory]())
	}
	for _, file := range []protoreflect.FileDescriptor{tsov1.File_ledgerline_tso_v1_oracle_proto, tsov1.File_ledgerline_tso_v1_admin_proto} {
		fields.addMessages(file.Messages())
	}
	return slices.Sorted(maps.Keys(fields.found))
}

type fieldList struct {
	at    version.Cluster
	found map[string]bool
}

func (l fieldList) addType(of reflect.Type) {
	switch of.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		l.addType(of.Elem())
	case reflect.Struct:
		for i := range of.NumField() {
			l.addField(of, of.Field(i))
		}
	}
}

func (l fieldList) addField(of reflect.Type, field reflect.StructField) {
	key := field.Tag.Get("cbor")
	since, _ := strconv.Atoi(field.Tag.Get("since"))
	// A field with no key is encoded by its place, and such a struct may grow only if it has a layout of its own.
	// Nor does the encoder ever leave out such a struct, whatever its field's tag says.
	isOmitted := strings.Contains(key, ",omit") && !(field.Type.Kind() == reflect.Struct && isArray(field.Type))
	mayBeLeftOut := isOmitted || key == "-" || key == "" && !isArray(of)
	if !field.IsExported() || version.Cluster(since) > l.at && mayBeLeftOut {
		return
	}
	if key == "" && isArray(of) {
		key = fmt.Sprint("place ", field.Index[0])
	}
	line := strings.TrimSpace(fmt.Sprintf("%v.%s %v %s", of, field.Name, field.Type, key))
	if !l.found[line] {
		l.found[line] = true
		l.addType(field.Type)
	}
}

func isArray(of reflect.Type) bool {
	return of.NumField() > 0 && of.Field(0).Tag.Get("cbor") == ",toarray"
}

func (l fieldList) addMessages(messages protoreflect.MessageDescriptors) {
	for i := range messages.Len() {
		fields := messages.Get(i).Fields()
		for j := range fields.Len() {
			field := fields.Get(j)
			l.found[fmt.Sprintf("proto %s %v %v %d", field.FullName(), field.Cardinality(), field.Kind(), field.Number())] = true
		}
		l.addMessages(messages.Get(i).Messages())
	}
}
