package msg

import (
	"reflect"
	"strconv"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// An older member cannot take an entry that has a field which it does not know. And the encoder omits no struct that it writes as an
// array, whatever the field's tag says.
func TestFieldOfALaterVersionIsNotEncodedWhileItIsZero(t *testing.T) {
	seen := map[reflect.Type]bool{}
	var visit func(of reflect.Type)
	visit = func(of reflect.Type) {
		if seen[of] {
			return
		}
		seen[of] = true
		switch of.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			visit(of.Elem())
		case reflect.Struct:
			for field := range of.Fields() {
				if !field.IsExported() || field.Tag.Get("cbor") == "-" {
					continue
				}
				visit(field.Type)
				since, _ := strconv.Atoi(field.Tag.Get("since"))
				if version.Cluster(since) > version.Floor && isEncodedWhileZero(field) {
					t.Errorf("%v.%s is encoded at every version", of, field.Name)
				}
			}
		}
	}
	visit(reflect.TypeFor[Message]())
	visit(reflect.TypeFor[catalog.Catalog]())
	visit(reflect.TypeFor[catalog.Backup]())
}

func isEncodedWhileZero(field reflect.StructField) bool {
	alone := reflect.StructOf([]reflect.StructField{{Name: "Field", Type: field.Type, Tag: field.Tag}})
	return len(codec.Encode(reflect.New(alone).Interface())) > len(codec.Encode(struct{}{}))
}
