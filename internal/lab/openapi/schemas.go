package main

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/invopop/jsonschema"

	"tidewell/internal/front/audit"
	"tidewell/internal/front/client"
)

// renamed has the types whose own names would say too little.
var renamed = map[reflect.Type]string{
	reflect.TypeFor[audit.Line]():     "AuditLine",
	reflect.TypeFor[client.LogLine](): "LogLine",
	reflect.TypeFor[client.Fork]():    "KeptCopy",
	reflect.TypeFor[newToken]():       "NewOperatorToken",
	reflect.TypeFor[done]():           "Done",
	reflect.TypeFor[failure]():        "Failure",
}

// schemas collects the components.
type schemas struct {
	byName jsonschema.Definitions
	types  map[string]reflect.Type
	inBody map[string]bool
}

func (s *schemas) nameOf(t reflect.Type) string {
	name := t.Name()
	if other, ok := renamed[t]; ok {
		name = other
	} else if strings.HasPrefix(name, "Page[") {
		name = s.nameOf(t.Field(0).Type.Elem()) + "Page"
	}
	if first, known := s.types[name]; known && first != t && t.Kind() == reflect.Struct && name != "" {
		panic(fmt.Sprintf("%v and %v have one name: add one to renamed", first, t))
	} else if t.Kind() == reflect.Struct {
		s.types[name] = t
	}
	return name
}

// of returns a value's schema. One that callers send requires only what is needed.
func (s *schemas) of(value any, isBody bool) *jsonschema.Schema {
	root := (&jsonschema.Reflector{Anonymous: true, AllowAdditionalProperties: true, Namer: s.nameOf}).Reflect(value)
	for name, schema := range root.Definitions {
		if s.inBody[name] = s.inBody[name] || isBody; s.inBody[name] {
			schema.Required = needed[name]
		} else {
			relax(schema, s.types[name])
		}
		s.byName[name] = schema
	}
	root.Version, root.Definitions = "", nil
	return root
}

// relax allows for what encoding/json does and the reflector does not know: an empty list or map may be null, and an embedded pointer may add no field.
func relax(schema *jsonschema.Schema, t reflect.Type) {
	if t == nil {
		return
	}
	for _, name := range schema.Required {
		if field, _ := schema.Properties.Get(name); field.Type == "array" || field.Type == "object" {
			field.Type, field.Extras = "", map[string]any{"type": []string{field.Type, "null"}}
		}
	}
	for field := range t.Fields() {
		if field.Anonymous && field.Type.Kind() == reflect.Pointer {
			schema.Required = requiredWithout(schema.Required, field.Type.Elem())
		}
	}
}

func requiredWithout(required []string, embedded reflect.Type) (rest []string) {
	absent := map[string]bool{}
	for _, field := range reflect.VisibleFields(embedded) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		absent[name] = true
	}
	for _, name := range required {
		if !absent[name] {
			rest = append(rest, name)
		}
	}
	return rest
}
