package sim

import (
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

// SnapshotMemory records all that can be reached from a core, and returns a function that writes it back in place.
// It leaves out what belongs to the simulator or the kernel, such as the generator. Nor can it see what a function has
// captured. So whatever a core goes on to change must be in reach of its fields, or a restored core would find it changed.
func SnapshotMemory(core any) (restore func()) {
	type object struct {
		at     unsafe.Pointer
		kind   reflect.Type
		length int
	}
	var undo []func()
	seen := map[object]bool{}
	isNew := func(v reflect.Value, length int) bool {
		o := object{v.UnsafePointer(), v.Type(), length}
		was := seen[o]
		seen[o] = true
		return !v.IsNil() && !was
	}
	copyOf := func(v reflect.Value) reflect.Value {
		c := reflect.New(v.Type()).Elem()
		c.Set(v)
		return c
	}
	var visit func(v reflect.Value) // v is addressable.
	visit = func(v reflect.Value) {
		v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
		switch v.Kind() {
		case reflect.Pointer:
			path := v.Type().Elem().PkgPath()
			outside := slices.ContainsFunc([]string{"/lab/sim", "math/rand", "log", "google.golang.org"}, func(p string) bool {
				return strings.Contains(path, p) && strings.HasPrefix(p, "/") || strings.HasPrefix(path, p)
			})
			if !outside && isNew(v, 0) {
				target, saved := v.Elem(), copyOf(v.Elem())
				undo = append(undo, func() { target.Set(saved) })
				visit(target)
			}
		case reflect.Interface:
			if !v.IsNil() {
				visit(copyOf(v.Elem()))
			}
		case reflect.Struct:
			for i := range v.NumField() {
				visit(v.Field(i))
			}
		case reflect.Array:
			for i := range v.Len() {
				visit(v.Index(i))
			}
		case reflect.Slice:
			if isNew(v, v.Len()) {
				target, saved := copyOf(v), reflect.AppendSlice(reflect.Zero(v.Type()), v)
				undo = append(undo, func() { reflect.Copy(target, saved) })
				for i := range v.Len() {
					visit(v.Index(i))
				}
			}
		case reflect.Map:
			if isNew(v, 0) {
				target := copyOf(v)
				undo = append(undo, target.Clear)
				for key, value := range v.Seq2() {
					key, value := copyOf(key), copyOf(value)
					undo = append(undo, func() { target.SetMapIndex(key, value) })
					visit(value)
				}
			}
		}
	}
	visit(copyOf(reflect.ValueOf(core)))
	return func() {
		for _, step := range undo {
			step()
		}
	}
}
