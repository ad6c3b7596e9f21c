package api

import (
	"net/http"
	"slices"
	"strings"

	"tidewell/internal/front/client"
	"tidewell/internal/front/requests"
	"tidewell/internal/host/applog"
)

// requestLog is logs for the request log. Each replica filters its own part.
func (a *API) requestLog(w http.ResponseWriter, r *http.Request) error {
	filter, err := requests.ReadFilter(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	return a.showLog(w, r, logView{folder: "requests", filter: filter.Query().Encode(), encode: describeRequest, arrange: byArrival})
}

func describeRequest(line applog.Line) any {
	if request, ok := requests.Parse(line.Text); ok && line.Source == requests.Source {
		return client.RequestLine{Request: &request}
	}
	return client.RequestLine{Note: line.Text}
}

// byArrival rests on that a line's text begins with that time.
func byArrival(lines []applog.Line) {
	slices.SortStableFunc(lines, func(x, y applog.Line) int { return strings.Compare(x.Text, y.Text) })
}

// serveRequests reads this node's part of a stack's request log for another node.
func (a *API) serveRequests(w http.ResponseWriter, r *http.Request) error {
	filter, err := requests.ReadFilter(r.URL.Query())
	if err != nil {
		return badRequest(err)
	}
	a.Requests.Flush()
	return serveLog(w, r, a.Host.Requests(), func(line applog.Line) bool { return line.Source == applog.Platform || filter.Takes(line.Text) })
}
