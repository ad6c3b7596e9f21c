package pinned

// Redis calls these two. Go only copies them.
func onLoad() //nolint:unused // see onLoadAddress
func filter() //nolint:unused // see filterAddress

func onLoadAddress() *byte
func filterAddress() *byte
