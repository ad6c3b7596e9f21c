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

// firstReadBytes is how much a server takes in at once.
const firstReadBytes = 4 << 10

// asksToClose reports whether an app is told that no request follows, so that it cannot take an unread body for one.
// A server that is told so closes once it has answered, and if bytes are still unread its kernel drops the rest of
// the answer. So a body qualifies only if it is read with the head, or could pass for a request.
func asksToClose(req *http.Request, fieldBytes int, body []byte) bool {
	const maxUploadBytes = 1 << 10
	isUpload := len(body) > maxUploadBytes && (req.Method == http.MethodPost || req.Method == http.MethodPut || req.Method == http.MethodPatch)
	isReadWithHead := len(body) > 0 && fieldBytes+len(headEnd(true))+len(body) <= firstReadBytes
	return isReadWithHead && !isUpload && req.Header["Upgrade"] == nil || readsAsRequest(body)
}
