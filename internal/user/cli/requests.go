package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/front/proxy"
	"tidewell/internal/front/requests"
)

var requestColumns = []string{"time", "method", "host", "path", "status", "took_ms", "bytes_in", "bytes_out", "outcome", "wake", "user_agent"}

// showRequests keeps notes out of standard output, which then has requests alone.
func (v *logsVerb) showRequests(ctx context.Context, api *client.Client, lines int, check func(error)) error {
	begin := sync.OnceFunc(func() {
		if v.Format.CSV {
			check(printCSV(requestColumns))
		}
	})
	filter := requests.Filter{Since: v.Since.Time, Statuses: v.Status, Slow: v.Slow}
	err := api.Requests(ctx, v.App.Name, filter, lines, v.Follow, func(line client.RequestLine) {
		switch begin(); {
		case line.Request == nil:
			fmt.Fprintln(os.Stderr, printable(line.Note))
		case line.Omitted > 0:
			fmt.Fprintf(os.Stderr, "%s %d requests came too fast to be logged\n", line.Time.Format(logTime), line.Omitted)
		default:
			check(v.printRequest(line.Request))
		}
	})
	if err == nil {
		begin()
	}
	return err
}

func (v *logsVerb) printRequest(r *requests.Request) error {
	millis := strconv.FormatFloat(float64(r.Took)/float64(time.Millisecond), 'f', 1, 64)
	if v.Format.JSON {
		return json.NewEncoder(os.Stdout).Encode(r)
	} else if v.Format.CSV {
		return printCSV([]string{
			r.Time.Format(logTime), r.Method, r.Host, r.Path, strconv.Itoa(r.Status), millis,
			strconv.FormatInt(r.BytesIn, 10), strconv.FormatInt(r.BytesOut, 10), r.Outcome, r.Wake, r.UserAgent,
		})
	}
	var marks strings.Builder
	if r.Wake != "" {
		fmt.Fprintf(&marks, " [wake: %s]", r.Wake)
	}
	if r.Outcome != string(proxy.Forwarded) {
		fmt.Fprintf(&marks, " [%s]", r.Outcome)
	}
	_, err := fmt.Println(printable(fmt.Sprintf("%s %d %8s ms %9s %s %s%s %q",
		r.Time.Format(logTime), r.Status, millis, showBytes(r.BytesOut), r.Method, r.Path, marks.String(), r.UserAgent)))
	return err
}
