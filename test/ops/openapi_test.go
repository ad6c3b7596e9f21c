package ops

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// panel is a control panel that knows only the OpenAPI file. It checks each call and each answer against that.
type panel struct {
	t      *testing.T
	c      *harness.Cluster
	via    *dev.Node
	router routers.Router
	// untried has the operations that have not succeeded yet.
	untried map[string]bool
}

func newPanel(t *testing.T, c *harness.Cluster) *panel {
	file, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi.json")
	require.NoError(t, err)
	p := &panel{t: t, c: c, via: c.Nodes[0], untried: map[string]bool{}}
	for _, schema := range file.Components.Schemas { // so that a field which the file lacks is noticed
		schema.Value.AdditionalProperties.Has = new(false)
	}
	for _, path := range file.Paths.Map() {
		for _, op := range path.Operations() {
			if op.Responses.Status(http.StatusOK) != nil {
				p.untried[op.OperationID] = true
			}
		}
	}
	p.router, err = legacy.NewRouter(file) // which validates it
	require.NoError(t, err)
	return p
}

func (p *panel) try(call, body string) (status int, answer []byte) {
	p.t.Helper()
	method, path, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(p.c.Context(), method, "http://"+p.via.API+path, strings.NewReader(body))
	require.NoError(p.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + p.c.Token}, "Accept": {"application/json, */*"}, "Content-Type": {"application/json"}}
	route, values, err := p.router.FindRoute(request)
	require.NoError(p.t, err, call)
	if route.Operation.OperationID == "upload" {
		request.Header.Set("Content-Type", "application/octet-stream")
	}
	for name := range request.URL.Query() {
		require.NotNil(p.t, route.Operation.Parameters.GetByInAndName("query", name), "%s: %s", call, name)
	}
	asked := &openapi3filter.RequestValidationInput{Request: request, PathParams: values, Route: route, Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}}
	require.NoError(p.t, openapi3filter.ValidateRequest(p.c.Context(), asked), call)

	response, err := harness.HTTP.Do(request)
	require.NoError(p.t, err, call)
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	require.NoError(p.t, err, call)
	require.NoError(p.t, openapi3filter.ValidateResponse(p.c.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(answer)),
	}), "%s: %s", call, answer)
	if response.StatusCode == http.StatusOK {
		delete(p.untried, route.Operation.OperationID)
	}
	return response.StatusCode, answer
}

// do takes a call, and after a second space its body.
func (p *panel) do(format string, args ...any) []byte {
	p.t.Helper()
	words := append(strings.SplitN(fmt.Sprintf(format, args...), " ", 3), "")
	status, answer := p.try(words[0]+" "+words[1], words[2])
	require.Equal(p.t, http.StatusOK, status, "%s: %s", words[1], answer)
	return answer
}

func (p *panel) upload(folder string) (digest string) {
	var packed bytes.Buffer
	require.NoError(p.t, bundle.Pack(&packed, folder, nil))
	digest = fmt.Sprintf("%x", sha256.Sum256(packed.Bytes()))
	p.do("PUT /v1/bundles/%s %s", digest, &packed)
	return digest
}

func decoded[T any](t *testing.T, answer []byte) (value T) {
	require.NoError(t, json.Unmarshal(answer, &value), "%s", answer)
	return value
}

func TestAControlPanelNeedsOnlyTheOpenAPIFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4, NodeFlags: []string{"--archive", harness.TempDir(t), "--archive-key-file", keyFile(t, "right")}})
	p := newPanel(t, c)
	p.do(`POST /v1/accounts {"name": "acme", "apps": 5}`)
	p.do(`PATCH /v1/accounts/acme {"memory_bytes": 1073741824}`)
	p.c = c.As(decoded[string](t, p.do(`POST /v1/accounts/acme/tokens {"name": "alice", "role": "admin", "life_ns": 3600000000000}`)))

	digest := p.upload(harness.Folder(t, map[string]string{"server.js": `console.log("<b>up"); require("http").createServer((_, r) => r.end()).listen(process.env.PORT)`}))
	code := `{"code": {"bundle": "%s", "web": ["node", "server.js"]}, "set_env": {"KEY": "1"}}`
	built := decoded[client.Outcome](t, p.do(`POST /v1/apps/shop/builds {"plan": {"steps": [{"title": "Build", "command": "echo built"}]}, "change": `+code+`}`, digest))
	require.Contains(t, built.Output, "built")
	require.Equal(t, 1, decoded[client.Outcome](t, p.do(`POST /v1/apps/shop/releases?age=1s `+code, built.Bundle)).Version)
	shop := c.Status("shop")
	for _, p.via = range []*dev.Node{c.Node(shop.Owner), c.Others(c.Node(shop.Owner))[0]} {
		status, answer := p.try("POST /v1/apps/shop/releases", fmt.Sprintf(`{"code": {"bundle": "%s", "web": ["sh", "-c", "echo broken; exit 3"]}}`, p.upload(siteFolder(t))))
		require.GreaterOrEqual(t, status, http.StatusBadRequest)
		require.Contains(t, string(answer), "broken")
	}
	p.do(`POST /v1/apps/shop/releases {}`)
	require.Equal(t, 3, decoded[client.Outcome](t, p.do(`POST /v1/apps/shop/releases {"rollback": -1}`)).Version)
	point := decoded[client.Point](t, p.do("POST /v1/apps/shop/points?label=first")).ID
	p.do("GET /v1/apps/shop/rewind?to=first")
	require.NotZero(t, decoded[client.Outcome](t, p.do(`POST /v1/apps/shop/rewind {"to": %d}`, point)).Undo)
	p.do(`POST /v1/apps/copy/origin {"from": "shop", "at": "%d", "ttl_ns": 3600000000000}`, decoded[client.Point](t, p.do("POST /v1/apps/shop/points/present")).ID)
	p.do("POST /v1/apps/shop/sleep")
	c.GetPatiently(p.via, "shop", "/")
	for call := range strings.SplitSeq(strings.Join([]string{
		"PUT /v1/apps/shop/domains/www.shop.localhost;GET /v1/apps/shop/domains;DELETE /v1/apps/shop/domains/www.shop.localhost",
		"GET /v1/apps/shop;GET /v1/apps/copy;DELETE /v1/apps/copy;GET /v1/apps?limit=1;GET /v1/apps/shop/releases;GET /v1/apps/shop/points",
		"GET /v1/apps/shop/logs?lines=10;GET /v1/apps/shop/requests?lines=10&status=2xx;GET /v1/apps/shop/usage?by=hour",
		"GET /v1/accounts/acme;GET /v1/accounts/acme/apps;GET /v1/accounts/acme/usage?by=day;GET /v1/accounts/acme/audit?limit=5&app=shop",
		"GET /v1/caller;GET /v1/apps/shop/wakes;GET /v1/accounts/acme/tokens;DELETE /v1/accounts/acme/tokens/alice",
	}, ";"), ";") {
		p.do("%s", call)
	}

	p.c = c
	awaitArchived(c, "shop")
	p.do(`POST /v1/apps/back/unarchive {"app": "shop", "id": "%s"}`, shop.ID)
	p.do(`POST /v1/checkup ["%s"]`, decoded[client.Page[client.Node]](t, p.do("GET /v1/nodes?vitals=true")).Items[0].ID)
	p.do("POST /v1/apps/shop/move?node=%s", shop.Replicas[1])
	spare := c.Others(p.via)[0]
	for call := range strings.SplitSeq(strings.ReplaceAll(strings.Join([]string{
		"PUT /v1/apps/shop/suspension;PUT /v1/accounts/acme/suspension;GET /v1/apps?partial=true;DELETE /v1/accounts/acme/suspension;DELETE /v1/apps/shop/suspension",
		`GET /v1/accounts;GET /v1/top?by=cpu;GET /v1/wakes?app=shop;GET /v1/audit;GET /metrics;GET /v1/forks?tails=true;GET /v1/stranded;POST /v1/stranded/recover`,
		`POST /v1/tokens {"name": "ci", "apps": ["blog"]};GET /v1/tokens;GET /v1/tokens?partial=true;DELETE /v1/tokens/ci`,
		`POST /v1/archive/list {"own_too": true};POST /v1/archive/tokens {"own_too": true}`,
		"POST /v1/nodes/SPARE/prepare-reboot;DELETE /v1/nodes/SPARE/prepare-reboot;POST /v1/nodes/SPARE/drain;DELETE /v1/nodes/SPARE/drain",
	}, ";"), "SPARE", spare.Name), ";") {
		p.do("%s", call)
	}

	// These succeed only after a loss, and then answer as a destroy does.
	refused := map[string]bool{}
	for name, call := range map[string]string{
		"destroy-lost": "POST /v1/apps/shop/abandon", "remove-node": "DELETE /v1/nodes/" + p.via.Name,
		"open-kept-copy": "POST /v1/forks/0/open?as=copy", "delete-kept-copy": "DELETE /v1/forks/0",
	} {
		status, _ := p.try(call, "")
		refused[name] = status >= http.StatusBadRequest
	}
	require.Equal(t, refused, p.untried)
}
