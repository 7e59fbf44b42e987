// Package distort helps fuzz targets to make inputs that are nearly right. Mutating an encoded command seldom gives one
// that decodes. So a target reads the fuzzer's bytes as a series of choices, draws a sensible command, and distorts it.
package distort

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
)

// huge is the length of a huge list or text. It exceeds every limit but those on tenants, which are too slow to fuzz here.
const huge = 5000

// Choices is a source of randomness that spends one of the fuzzer's bytes on each draw.
type Choices struct {
	bytes []byte
	after rand.PCG // Takes over when the bytes are spent, since package rand may never return from a constant source.
}

// New returns the choices that some bytes stand for.
func New(bytes []byte) *Choices { return &Choices{bytes: bytes} }

// Spent reports whether every byte has been used.
func (c *Choices) Spent() bool { return len(c.bytes) == 0 }

// Uint64 implements rand.Source. It repeats the byte, because some draws use the high bits and others the low.
func (c *Choices) Uint64() uint64 {
	if c.Spent() {
		return c.after.Uint64()
	}
	next := c.bytes[0]
	c.bytes = c.bytes[1:]
	return uint64(next) * 0x0101010101010101
}

// Field makes one exported field, at any depth of what pointer points to, empty, small or huge.
func Field(r *rand.Rand, pointer any) { distort(r, reflect.ValueOf(pointer).Elem()) }

func distort(r *rand.Rand, v reflect.Value) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.Int, reflect.Int32, reflect.Int64:
		v.SetInt(pick[int64](r, 0, 1, -1, math.MinInt64, math.MaxInt64))
	case reflect.Uint8, reflect.Uint32, reflect.Uint64:
		v.SetUint(pick(r, 0, 1, 2, v.Uint()+1, v.Uint()-1, math.MaxInt64, math.MaxUint64))
	case reflect.String:
		v.SetString(pick(r, "", "?", "\xff", strings.Repeat("€", huge)))
	case reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		distort(r, v.Elem())
	case reflect.Interface:
		if !v.IsNil() {
			distort(r, v.Elem())
		}
	case reflect.Map:
		v.SetZero()
	case reflect.Slice:
		distortList(r, v)
	case reflect.Struct:
		distortStruct(r, v)
	}
}

func distortList(r *rand.Rand, v reflect.Value) {
	switch choice := r.IntN(8); {
	case choice == 0:
		v.SetZero()
	case choice == 1 && v.Len() > 0:
		for v.Len() < huge {
			v.Set(reflect.AppendSlice(v, v))
		}
	case choice == 2 || v.Len() == 0:
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
		distort(r, v.Index(v.Len()-1))
	default:
		distort(r, v.Index(r.IntN(v.Len())))
	}
}

// distortStruct prefers the fields that are set, since most others are ignored.
func distortStruct(r *rand.Rand, v reflect.Value) {
	var fields []reflect.Value
	for _, field := range v.Fields() {
		if field.CanSet() && field.IsZero() {
			fields = append(fields, field)
		} else if field.CanSet() {
			fields = append(fields, slices.Repeat([]reflect.Value{field}, 8)...)
		}
	}
	if len(fields) > 0 {
		distort(r, pick(r, fields...))
	}
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// Seeds returns some inputs for a fuzz target to start from.
func Seeds(count, bytes int) (seeds [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	for range count {
		seed := make([]byte, bytes)
		_, _ = source.Read(seed) // It never fails.
		seeds = append(seeds, seed)
	}
	return seeds
}
