// Command openapi prints docs/openapi.json, from the API's routes and the types that they send. Run it by `make openapi`.
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/invopop/jsonschema"

	"tidewell/internal/front/api"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
)

type object = map[string]any

const about = "Any node takes any call. Send Accept: application/json. Fields that end in _ns are nanoseconds. Answers may gain fields. " +
	"x-roles lists the roles of an account that allow a call; the cluster's own token allows all. See cli.md and accounts.md."

func main() {
	text, err := describeAPI()
	if err == nil {
		_, err = os.Stdout.Write(text)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func describeAPI() ([]byte, error) {
	routes := api.Routes()
	routes[api.MetricsPattern] = token.Monitor
	if len(routes) < len(calls) {
		return nil, fmt.Errorf("%d calls are described, and there are %d routes", len(calls), len(routes))
	}
	s := &schemas{byName: jsonschema.Definitions{}, types: map[string]reflect.Type{}, inBody: map[string]bool{}}
	paths := map[string]object{}
	for _, pattern := range slices.Sorted(maps.Keys(routes)) {
		method, path, _ := strings.Cut(pattern, " ")
		c, known := calls[api.CallName(pattern)]
		if !known {
			return nil, fmt.Errorf("describe %s in internal/lab/openapi/calls.go", pattern)
		} else if paths[path] == nil {
			paths[path] = object{}
		}
		paths[path][strings.ToLower(method)] = s.operation(pattern, routes[pattern], c)
	}
	failed := object{"description": "The call was refused, or has failed.", "content": asJSON(s.of(failure{}, false))}
	text, err := json.MarshalIndent(object{
		"openapi": "3.1.0", "info": object{"title": "Tidewell", "version": "1", "description": about}, "paths": paths,
		"security": []object{{"token": []string{}}},
		"components": object{
			"schemas": s.byName, "responses": object{"Failure": failed}, "securitySchemes": object{"token": object{"type": "http", "scheme": "bearer"}},
			"parameters": object{"Owner": object{
				"name": client.OwnerHeader, "in": "header", "schema": object{"type": "string"},
				"description": "An account's ID. The operator's call then acts only on that account, and a deploy makes its app there.",
			}},
		},
	}, "", " ")
	return append(bytes.ReplaceAll(text, []byte("#/$defs/"), []byte("#/components/schemas/")), '\n'), err
}

func asJSON(schema any) object { return object{"application/json": object{"schema": schema}} }

func (s *schemas) operation(pattern string, needs token.Action, c call) object {
	roles := slices.DeleteFunc([]token.Role{token.Reader, token.Deployer, token.Admin}, func(role token.Role) bool {
		return !token.Grant{Account: "any", Role: role}.Allows(needs, "any")
	})
	responses := s.responses(c.answer)
	responses["default"] = object{"$ref": "#/components/responses/Failure"}
	op := object{"operationId": api.CallName(pattern), "summary": c.summary, "x-roles": roles, "responses": responses, "parameters": parametersOf(pattern, needs, c)}
	if c.body == any(archive) {
		op["requestBody"] = object{"required": true, "description": "A tar archive, compressed by zstd.", "content": object{"application/octet-stream": object{}}}
	} else if c.body != nil {
		op["requestBody"] = object{"required": true, "content": asJSON(s.of(c.body, true))}
	}
	return op
}

func (s *schemas) responses(answer any) object {
	ok := func(content object) object { return object{"200": object{"description": "Done.", "content": content}} }
	switch answer := answer.(type) {
	case either:
		return ok(asJSON(object{"oneOf": []any{s.of(answer[0], false), s.of(answer[1], false)}}))
	case kind:
		switch answer {
		case upgraded:
			return object{"101": object{"description": "A two-way stream, after Upgrade: " + client.Protocol + ". Use the command line for this call."}}
		case metrics:
			return ok(object{"text/plain": object{}})
		default:
			content := asJSON(s.of(client.Outcome{}, false))
			content["application/cbor-seq"] = object{}
			return ok(content)
		}
	}
	return ok(asJSON(s.of(answer, false)))
}

var pathParameter = regexp.MustCompile(`\{(\w+)\}`)

func parametersOf(pattern string, needs token.Action, c call) []object {
	all := []object{}
	add := func(key, in string) {
		p, known := parameters[key]
		if !known {
			panic("describe the parameter " + key)
		}
		name, _, _ := strings.Cut(key, "=")
		all = append(all, object{"name": name, "in": in, "description": p.about, "required": p.isRequired || in == "path", "schema": object{"type": cmp.Or(p.jsonType, "string")}})
	}
	for _, match := range pathParameter.FindAllStringSubmatch(pattern, -1) {
		add(match[1], "path")
	}
	for key := range strings.FieldsSeq(c.query) {
		add(key, "query")
	}
	if needs.IsAboutApp() || needs == token.Browse {
		all = append(all, object{"$ref": "#/components/parameters/Owner"})
	}
	return all
}
