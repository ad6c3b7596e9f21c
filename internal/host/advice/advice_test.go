package advice

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var inFolder = Place{Dir: "/app"}

var errorLines = map[string]string{
	`Error: EROFS: read-only file system, open '/app/public/uploads/a.png'`:                                         "--persist public/uploads,",
	`Error: EROFS: read-only file system, copyfile '/tmp/a' -> 'my files/a'`:                                        "--persist 'my files',",
	`Error: ENOENT: no such file or directory, mkdir './logs'`:                                                      "--scratch logs if",
	`OSError: [Errno 30] Read-only file system: '/app/instance'`:                                                    "--persist instance,",
	`OSError: [Errno 30] Read-only file system: 'var/a.json'`:                                                       "--persist var,",
	`OSError: [Errno 30] Read-only file system: 'app.log'`:                                                          `keep "/app/app.log" in /data`,
	`a.rb:1:in 'mkdir': Read-only file system @ dir_s_mkdir - /app/x (Errno::EROFS)`:                                "--persist x,",
	`Warning: file_put_contents(cache/a): Failed to open stream: Read-only file system in /app/index.php on line 3`: "--persist cache,",
	`mkdir: cannot create directory ‘data’: Read-only file system`:                                                  "--persist data,",
	`/bin/sh: 1: cannot create run/a.pid: Read-only file system`:                                                    "--persist run,",
	`{"level":"fatal","error":"mkdir pb_data: read-only file system"}`:                                              "--persist pb_data,",
	`java.io.FileNotFoundException: logs/a.log (Read-only file system)`:                                             "--persist logs,",
	`open /var/log/a: read-only file system`:                                                                        `keep "/var/log/a" in /data`,
	`Os { code: 30, message: "Read-only file system" }`:                                                             "--persist FOLDER",
	`django.db.utils.OperationalError: attempt to write a readonly database`:                                        "SQLite",
	`PG::InsufficientPrivilege: ERROR:  permission denied to create database`:                                       "DATABASE_URL",
	`node: .env: not found`: "!.env",
	`FileNotFoundError: [Errno 2] No such file or directory: '/app/.env'`: "!.env",
	`GET '/.env' 404`: "",
	`Error: EROFS: read-only file system, open '/data/a'`:     "",
	`Error: ENOENT: no such file or directory, open 'logs/a'`: "",
}

func TestEachRuntimesErrorGetsItsNoteOnceHoweverItIsCut(t *testing.T) {
	for line, want := range errorLines {
		output := []byte("first\n" + line + "\n" + line + "\nlast")
		for cut := range len(output) {
			a := ForApp(inFolder)
			notes := append(a.Read(output[:cut]), a.Read(output[cut:])...)
			if want == "" {
				require.Empty(t, notes, line)
			} else {
				require.Len(t, notes, 1, line)
				require.Contains(t, notes[0], want, line)
			}
		}
	}
}

func TestAnImagesFolderIsNamedByItsWholePath(t *testing.T) {
	a := ForApp(Place{Dir: "/srv", OwnRoot: true})
	fmt.Fprint(a, "open .env: no such file or directory\nmkdir state: read-only file system")
	require.Regexp(t, "^\n.*--persist /srv/state,.*$", a.AfterError())
}

func FuzzNotesAreFewSingleLines(f *testing.F) {
	for line := range errorLines {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, output string) {
		a := ForApp(inFolder)
		for n := range 2 * maxNotes {
			fmt.Fprintln(a, strings.ReplaceAll(output, "data", fmt.Sprint("data", n)))
		}
		require.LessOrEqual(t, len(a.given), maxNotes)
		require.NotContains(t, strings.Join(a.given, ""), "\n")
	})
}

func BenchmarkOrdinaryOutput(b *testing.B) {
	for _, lines := range []int{1, 160} {
		b.Run(fmt.Sprint(lines, " lines"), func(b *testing.B) {
			a, piece := ForApp(inFolder), bytes.Repeat([]byte(`10.255.255.254 - - [10/Jan/2027:10:00:00 +0000] "GET /orders/17 HTTP/1.1" 200 5120 "-" "curl/8.5.0"`+"\n"), lines)
			b.SetBytes(int64(len(piece)))
			for b.Loop() {
				a.Read(piece)
			}
		})
	}
}
