package version

import (
	"reflect"
	"strconv"
)

// OmitLater zeroes every field that pointer leads to whose tag `since` names a later version than c. Fields of the third version
// are left to their own gates, which refuse where this would change a command's meaning.
func (c Cluster) OmitLater(pointer any) {
	if c < Newest {
		max(c, Third).omitLater(reflect.ValueOf(pointer))
	}
}

func (c Cluster) omitLater(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		c.omitLater(v.Elem())
	case reflect.Slice, reflect.Array:
		if kind := v.Type().Elem().Kind(); kind == reflect.Struct || kind == reflect.Pointer {
			for i := range v.Len() {
				c.omitLater(v.Index(i))
			}
		}
	case reflect.Struct:
		for i := range v.NumField() {
			field, tag := v.Field(i), v.Type().Field(i).Tag
			if !field.CanSet() || field.IsZero() || tag.Get("cbor") == "-" { // No older build sees what is not encoded.
				continue
			}
			since, _ := strconv.Atoi(tag.Get("since"))
			if Cluster(since) > c {
				field.SetZero()
			}
			c.omitLater(field)
		}
	}
}
