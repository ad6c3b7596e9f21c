package history

// Bill is an app's whole usage, as a quorum confirmed it, beside what its only client had counted by then.
type Bill struct {
	Span
	Requests     int64   `json:"requests"`
	AwakeSeconds float64 `json:"awake_seconds"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	// Answered requests got the app's response, and Doubtful ones may have reached it.
	Answered int64 `json:"answered"`
	Doubtful int64 `json:"doubtful"`
	// Account is empty for the bill of one app.
	Account string `json:"account,omitempty"`
}
