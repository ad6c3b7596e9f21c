// Package format numbers the formats of replicated data, so that replicas of different
// releases never hold different states.
//
// A field that a level has added is tagged `level:"5"`, and a value that sets it is refused
// at a lower level. One tagged `level:"5,optional"` is left out instead.
package format

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
)

// Level counts the releases. The zero Level stands for Oldest.
type Level uint8

const (
	// Oldest covers every release up to 193cba1, none of which announces a level.
	Oldest Level = 4
	// Five is the first level that nodes announce.
	Five Level = 5
	// Six follows 62b2aab3, which is at Five.
	Six Level = 6
	// Seven follows 53947997, which is at Six.
	Seven Level = 7
	// Eight follows 3674944e, which is at Seven.
	Eight Level = 8
	// Current is the highest level that this program knows.
	Current = Eight
)

// ErrTooLow means that a replica runs a release that could not keep what was to be stored.
var ErrTooLow = errors.New("every replica of the app must run a newer Tidewell first: `tidewell nodes` shows each node's level")

// Require returns an error that names what, unless l is at least needed.
func (l Level) Require(needed Level, what string) error {
	if max(l, Oldest) < needed {
		return fmt.Errorf("%s needs format level %d, so %w", what, needed, ErrTooLow)
	}
	return nil
}

// Checker is a struct with an older field to which a level has added values.
type Checker interface{ CheckLevel(Level) error }

// Fit returns value as replicas of a level can keep it. It does not change the original.
func Fit[T any](value T, level Level) (T, error) {
	if level >= Current {
		return value, nil
	}
	fitted := value // only this copy is moved to the heap
	err := fit(reflect.ValueOf(&fitted).Elem(), level)
	return fitted, err
}

// fit changes v in place, and copies whatever v refers to.
func fit(v reflect.Value, level Level) (err error) {
	if v.IsZero() {
		return nil
	}
	fitted := func(inner reflect.Value) reflect.Value {
		own := reflect.New(inner.Type()).Elem()
		own.Set(inner)
		err = cmp.Or(err, fit(own, level))
		return own
	}
	switch v.Kind() {
	case reflect.Struct:
		if value, ok := v.Interface().(Checker); ok {
			return cmp.Or(value.CheckLevel(level), fitFields(v, level))
		}
		return fitFields(v, level)
	case reflect.Pointer:
		v.Set(fitted(v.Elem()).Addr())
	case reflect.Slice:
		if v.Type().Elem().Kind() != reflect.Uint8 {
			own := reflect.MakeSlice(v.Type(), v.Len(), v.Len())
			for i := range v.Len() {
				own.Index(i).Set(fitted(v.Index(i)))
			}
			v.Set(own)
		}
	case reflect.Map:
		own := reflect.MakeMap(v.Type())
		for key, inner := range v.Seq2() {
			own.SetMapIndex(key, fitted(inner))
		}
		v.Set(own)
	}
	return err
}

func fitFields(v reflect.Value, level Level) error {
	for i := range v.NumField() {
		field, value := v.Type().Field(i), v.Field(i)
		if !field.IsExported() || value.IsZero() {
			continue
		}
		needed, optional := Of(field)
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		err := level.Require(needed, cmp.Or(name, field.Name))
		switch {
		case err == nil:
			err = fit(value, level)
		case optional:
			value.SetZero()
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Of returns the level that added a field, and whether lower ones can do without it.
func Of(field reflect.StructField) (added Level, optional bool) {
	number, optional := strings.CutSuffix(field.Tag.Get("level"), ",optional")
	level, _ := strconv.Atoi(number) // no tag gives zero
	return max(Level(level), Oldest), optional
}
