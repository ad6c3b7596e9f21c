package oci

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

const shopsData = "/opt/shop/data"

// upgrade returns the next release, and where on the volume the app then finds shopsData.
func upgrade(t *testing.T, current app.Release, files string, flags ...string) (next app.Release, place string, _ error) {
	image := imageOf(t, files)
	image.Env = map[string]string{}
	require.NoError(t, image.Flatten())
	names := append([]string{shopsData}, flags...)
	if err := image.KeepPlaces(names, current); err != nil {
		return next, "", err
	}
	for _, name := range slices.Concat(names, current.Persist) {
		if folder, err := image.Folder(name); !errors.Is(err, ErrLinkedToData) && !slices.Contains(next.Persist, folder) {
			require.NoError(t, err)
			next.Persist = append(next.Persist, folder)
		}
	}
	image.Writable, next.ImageEnv = next.Persist, image.Env
	require.NoError(t, image.Pack(io.Discard))
	_, place, err := image.files.follow(shopsData, true)
	require.NoError(t, err)
	if slices.Contains(next.Persist, place) {
		place = app.PersistedAt(place)
	}
	return next, place, nil
}

func TestAVolumeKeepsItsFilesWhereverLaterImagesLeadIt(t *testing.T) {
	const plain, first, second = "opt/shop/data/a=x", "opt/1.0/data/a=x opt/shop->1.0", "opt/1.1/data/a=x opt/shop->1.1"
	for _, images := range [][]string{{first, second, second, plain, first}, {plain, first, second, plain}} {
		release, want, err := upgrade(t, app.Release{}, images[0])
		require.NoError(t, err)
		for _, files := range images[1:] {
			var place string
			release, place, err = upgrade(t, release, files)
			require.NoError(t, err)
			require.Equal(t, want, place, "%s in %q", files, images)
		}
	}
}

func TestAVolumeThatMayHaveMovedIsAskedAbout(t *testing.T) {
	const first, second = "opt/1.0/data/a=x opt/shop->1.0", "opt/1.1/data/a=x opt/shop->1.1"
	unnoted := app.Release{Persist: []string{"/opt/1.0/data"}}
	_, _, err := upgrade(t, unnoted, second)
	require.ErrorContains(t, err, "may have its files in /opt/1.0/data")

	_, place, err := upgrade(t, unnoted, second, "/opt/1.1/data")
	require.NoError(t, err)
	require.Equal(t, "/data/.persisted/opt/1.1/data", place)

	noted, _, err := upgrade(t, unnoted, first)
	require.NoError(t, err)
	_, place, err = upgrade(t, noted, second)
	require.NoError(t, err)
	require.Equal(t, "/data/.persisted/opt/1.0/data", place)
}
