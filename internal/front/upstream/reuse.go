package upstream

import "net/http"

// Caller stands for one user on one connection. Zero is one that is not expected again.
//
// An app may write more than its response declared, at any later time, and those bytes would be taken for the next
// response. So a connection to an app serves one caller, who can get nothing that it would not without a proxy.
type Caller uint64

// leavesNothingBehind reports whether an exchange with an app has kept clear of the places where servers lose their
// step: a request's body that is never read, and a body that is sent although the method or the status allows none.
func leavesNothingBehind(req *http.Request, resp *http.Response) bool {
	return isPlainGet(req) && resp.StatusCode != http.StatusNoContent && resp.StatusCode != http.StatusNotModified
}

func isPlainGet(req *http.Request) bool {
	return req.Method == http.MethodGet && req.ContentLength == 0
}
