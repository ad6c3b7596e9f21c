package ledger

import (
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/format"
)

const fatesFile = "testdata/fates.txt"

const howToAddAFate = `%s has no row in internal/stack/ledger/` + fatesFile + `. Decide what each of these must do with it, make it so, and add the row:
  rewind   State.rewind; for a release, the rewind in front/api
  fork     begins with a blank state; for a release, API.beginFork and verb.Fork
  recover  Machine.Salvage: is the value still true if later records were lost?
  open     Machine.Detach: is it true of a copy that goes on under another name?
  restore  begins with a blank state; for a release, API.fillFromArchive
  lower    its level tag: with "optional" it is left out, so zero must be the safe reading`

type fate struct{ rewind, fork, recover, open, restore, lower, why string }

func readFates(t *testing.T) map[string]fate {
	text, err := os.ReadFile(fatesFile)
	require.NoError(t, err)
	fates := map[string]fate{}
	for line := range strings.Lines(string(text)) {
		row, why, _ := strings.Cut(line, "#")
		if words := strings.Fields(row); len(words) > 0 {
			require.Len(t, words, 7, line)
			require.Subset(t, []string{"kept", "cleared", "changed"}, words[1:6], line)
			fates[words[0]] = fate{words[1], words[2], words[3], words[4], words[5], words[6], strings.TrimSpace(why)}
		}
	}
	return fates
}

// fillIn sets every field below v, numbers to 1.
func fillIn(v reflect.Value) {
	one := func(t reflect.Type) reflect.Value {
		inner := reflect.New(t).Elem()
		fillIn(inner)
		return inner
	}
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1, 0)))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fillIn(v.Field(i))
		}
	case kind == reflect.Array:
		fillIn(v.Index(0))
	case kind == reflect.Pointer:
		v.Set(one(v.Type().Elem()).Addr())
	case kind == reflect.Slice:
		v.Set(reflect.Append(v, one(v.Type().Elem())))
	case kind == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(one(v.Type().Key()), one(v.Type().Elem()))
	case kind == reflect.String:
		v.SetString(string(app.Web))
	case kind == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

type storedField struct {
	reflect.StructField
	value any
}

// fieldsOf returns those that need a row, by its name.
func fieldsOf(s State) map[string]storedField {
	release, _ := s.Release()
	fields := map[string]storedField{}
	for _, holder := range []any{s, s.Origin, s.History, s.Sealed, s.Sealed.Parts[app.Web], release} {
		v := reflect.ValueOf(holder)
		for field := range v.Type().Fields() {
			if field.IsExported() && field.Tag.Get("cbor") != "-" {
				fields[v.Type().Name()+"."+field.Name] = storedField{field, v.FieldByIndex(field.Index).Interface()}
			}
		}
	}
	return fields
}

// The verbs choose the release of a rewind, a fork or a restore, so of those cells only the presence is checked.
func TestEveryFieldHasItsFate(t *testing.T) {
	var full State
	fillIn(reflect.ValueOf(&full).Elem())
	release, _ := full.Release()

	rewound, next := full, release
	next.Version++
	require.Equal(t, Accepted, rewound.Apply(9, Record{Kind: KindSeal, Epoch: 1, Seq: 2, Release: next, Rewind: Rewind{To: 1, LoadCache: true}}))

	begin := func(origin Origin) (s State) {
		require.Equal(t, Accepted, s.Apply(8, Record{Kind: KindActivate}))
		require.Equal(t, Accepted, s.Apply(9, Record{Kind: KindRelease, Epoch: 8, Seq: 1, Release: release, Origin: origin}))
		return s
	}

	m := openMachine(t, t.TempDir())
	m.setState(full)
	m.Salvage(9)
	recovered := m.State()
	m.Detach()

	fates := readFates(t)
	for name, field := range fieldsOf(full) {
		fate, listed := fates[name]
		if delete(fates, name); !listed {
			t.Errorf(howToAddAFate, name)
			continue
		}
		require.NotZero(t, field.value, name)
		check := func(verb, want string, after State) {
			switch got := fieldsOf(after)[name].value; want {
			case "kept":
				assert.Equal(t, field.value, got, "%s says that %s keeps %s", fatesFile, verb, name)
			case "cleared":
				assert.Zero(t, got, "%s says that %s clears %s", fatesFile, verb, name)
			}
		}
		check("recover", fate.recover, recovered)
		check("open", fate.open, m.State())
		if !strings.HasPrefix(name, "Release.") {
			check("rewind", fate.rewind, rewound)
			check("fork", fate.fork, begin(full.Origin))
			check("restore", fate.restore, begin(Origin{}))
		}
		assert.Equal(t, fateAtALowerLevel(field.StructField), fate.lower, "%s at a lower level, by its tag", name)
		assert.False(t, fate.lower == "cleared" && fate.why == "", "say in %s why %s may be left out", fatesFile, name)
	}
	assert.Empty(t, fates, "these rows of %s name no field", fatesFile)
}

func fateAtALowerLevel(field reflect.StructField) string {
	switch added, optional := format.Of(field); {
	case added == format.Oldest:
		return "-"
	case optional:
		return "cleared"
	}
	return "refused"
}
