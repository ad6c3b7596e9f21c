package fdstate

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// firstNameOffset is where the offsets in a volume's folders begin. Earlier releases counted positions from 0.
const firstNameOffset = 1 << 32

// CheckEarlierRelease fails for an old image that cannot be trusted with what it has open in the volume at a path.
func (s *State) CheckEarlierRelease(volume string) error {
	for _, d := range s.Descriptions {
		switch isFolder := d.Flags&unix.O_DIRECTORY != 0; {
		case volume == "" || d.Kind != kindPath || !strings.HasPrefix(string(d.Path)+"/", volume+"/"):
		case isFolder && d.Offset > 0 && d.Offset < firstNameOffset:
			return fmt.Errorf("an earlier release was listing %s", d.Path)
		case isFolder || d.Flags&unix.O_PATH != 0 || d.Flags&unix.O_ACCMODE == unix.O_WRONLY: // no database, though perhaps a log
		case len(s.Pinned) == 0:
			return fmt.Errorf("an earlier release did not record the device number of %s", d.Path)
		}
	}
	return nil
}
