package runtimes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"

	"github.com/Masterminds/semver/v3"
)

const maxListBytes = 64 << 20

// catalog is a list of one runtime's builds for Linux on x86-64.
type catalog struct {
	index string
	list  func(ctx context.Context, index string) ([]offer, error)
}

// makers has the runtimes' own builds, and for Python and Ruby, which publish none, the portable ones that uv and mise install.
var makers = map[string]catalog{
	"node":   {"https://nodejs.org/dist", listNode},
	"go":     {"https://go.dev/dl", listGo},
	"python": {"https://raw.githubusercontent.com/astral-sh/versions/main/v1/python-build-standalone.ndjson", listPython},
	"ruby":   {"https://api.github.com/repos/jdx/ruby/releases", listRuby},
}

// open reads a URL, or else a file.
func open(ctx context.Context, location string) (io.ReadCloser, error) {
	if !strings.HasPrefix(location, "http://") && !strings.HasPrefix(location, "https://") {
		return os.Open(location)
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	} else if resp.StatusCode != http.StatusOK {
		_ = resp.Body.Close()
		return nil, fmt.Errorf("get %s: %s", req.URL.Redacted(), resp.Status)
	}
	return resp.Body, nil
}

func read(ctx context.Context, location string) ([]byte, error) {
	body, err := open(ctx, location)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maxListBytes))
}

func readJSON[T any](ctx context.Context, location string) (value T, _ error) {
	text, err := read(ctx, location)
	if err == nil {
		err = json.Unmarshal(text, &value)
	}
	return value, err
}

// withOffer passes over what is no final release, or has no digest.
func withOffer(offers []offer, number, location, digest string) []offer {
	version, err := semver.NewVersion(number)
	if err != nil || version.Prerelease() != "" || digest == "" {
		return offers
	}
	return append(offers, offer{Runtime{Version: version}, location, func(context.Context) (string, error) { return digest, nil }})
}

var (
	sumLine = regexp.MustCompile(`(?m)([0-9a-fA-F]{64}) [ *](?:\./)?(\S+)`)
	// archiveName matches NAME-VERSION.tar.gz, and the names that the makers give.
	archiveName = regexp.MustCompile(`^c?(node|python|ruby|go)-?v?(\d+\.\d+(?:\.\d+)?)(?:[-+._].*(?:linux-x64|linux-amd64|x86_64-unknown-linux-gnu-install_only(?:_stripped)?|x86_64_linux))?\.tar\.(?:gz|xz|zst)$`)
)

// listSums reads what sha256sum has printed for a folder.
func listSums(ctx context.Context, folder, name string) (offers []offer, _ error) {
	folder = strings.TrimSuffix(folder, "/")
	sums, err := read(ctx, folder+"/SHA256SUMS")
	for _, line := range sumLine.FindAllStringSubmatch(string(sums), -1) {
		if file := archiveName.FindStringSubmatch(line[2]); file != nil && file[1] == name {
			offers = withOffer(offers, file[2], folder+"/"+line[2], strings.ToLower(line[1]))
		}
	}
	return offers, err
}

func listNode(ctx context.Context, dist string) (offers []offer, _ error) {
	releases, err := readJSON[[]struct{ Version string }](ctx, dist+"/index.json")
	for _, release := range releases {
		version, err := semver.NewVersion(release.Version)
		if err != nil {
			continue
		}
		folder, file := dist+"/"+release.Version, "node-"+release.Version+"-linux-x64.tar.gz"
		offers = append(offers, offer{Runtime{Version: version}, folder + "/" + file, func(ctx context.Context) (string, error) {
			sums, err := read(ctx, folder+"/SHASUMS256.txt")
			for _, line := range sumLine.FindAllStringSubmatch(string(sums), -1) {
				if line[2] == file {
					return line[1], nil
				}
			}
			return "", err // which no file has as its digest
		}})
	}
	return offers, err
}

func listGo(ctx context.Context, downloads string) (offers []offer, _ error) {
	type file struct{ Filename, Version, SHA256 string }
	releases, err := readJSON[[]struct{ Files []file }](ctx, downloads+"/?mode=json&include=all")
	for _, release := range releases {
		for _, f := range release.Files {
			if f.Filename == f.Version+".linux-amd64.tar.gz" {
				offers = withOffer(offers, strings.TrimPrefix(f.Version, "go"), downloads+"/"+f.Filename, f.SHA256)
			}
		}
	}
	return offers, err
}

// listPython reads a line for each release, the newest first. The list only grows, so it is not held whole.
func listPython(ctx context.Context, index string) (offers []offer, _ error) {
	body, err := open(ctx, index)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	for lines := json.NewDecoder(io.LimitReader(body, 16*maxListBytes)); ; {
		var release struct {
			Version   string
			Artifacts []struct{ Platform, Variant, URL, SHA256 string }
		}
		if err := lines.Decode(&release); errors.Is(err, io.EOF) {
			return offers, nil
		} else if err != nil {
			return offers, err
		}
		number, _, _ := strings.Cut(release.Version, "+")
		for _, variant := range []string{"install_only_stripped", "install_only"} {
			for _, a := range release.Artifacts {
				if a.Platform == "x86_64-unknown-linux-gnu" && a.Variant == variant {
					offers = withOffer(offers, number, a.URL, a.SHA256)
				}
			}
		}
	}
}

const releasesPerPage = 100

func listRuby(ctx context.Context, index string) (offers []offer, _ error) {
	type asset struct {
		Name, Digest string
		URL          string `json:"browser_download_url"`
	}
	for page := 1; ; page++ {
		releases, err := readJSON[[]struct{ Assets []asset }](ctx, fmt.Sprintf("%s?per_page=%d&page=%d", index, releasesPerPage, page))
		for _, release := range releases {
			for _, a := range release.Assets {
				if number, fits := strings.CutSuffix(strings.TrimPrefix(a.Name, "ruby-"), ".x86_64_linux.tar.gz"); fits {
					offers = withOffer(offers, number, a.URL, strings.TrimPrefix(a.Digest, "sha256:"))
				}
			}
		}
		if err != nil || len(releases) < releasesPerPage {
			return offers, err
		}
	}
}
