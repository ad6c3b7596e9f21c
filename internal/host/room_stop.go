package host

import "context"

const (
	roomNote     = "it was stopped cleanly to leave a node that is short of disk"
	keysLeftNote = roomNote + "; its keys were given up, since they did not fit there and the app's writes were being refused"
)

// RoomStop is a clean stop that takes a stack off a disk with no room for its images.
type RoomStop struct {
	// MayLeaveKeys seals a volatile cache as empty if its keys do not fit either. A thaw still finds them.
	MayLeaveKeys bool
	// HandedOver, if set, is closed once the hand-over has ended. The seal then names such keys after all, which are in memory until then.
	HandedOver <-chan struct{}
}

type roomStopKey struct{}

// ForRoom is for a Save that is such a stop.
func ForRoom(ctx context.Context, how RoomStop) context.Context {
	return context.WithValue(ctx, roomStopKey{}, how)
}

func roomStopOf(ctx context.Context) (RoomStop, bool) {
	how, is := ctx.Value(roomStopKey{}).(RoomStop)
	return how, is
}
