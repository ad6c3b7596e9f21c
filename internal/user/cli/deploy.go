package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/docker/go-units"
	"golang.org/x/term"

	"tidewell/internal/app"
	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
	"tidewell/internal/user/oci"
)

type deployVerb struct {
	App     appArg          `embed:""`
	Folder  string          `arg:"" optional:"" help:"The app's folder (default: this one), or the URL of a git repository, which may end in #FOLDER."`
	Ref     string          `placeholder:"REF" help:"Deploy this branch, tag or commit of the repository."`
	Env     []string        `short:"e" sep:"none" placeholder:"KEY=VALUE" help:"Set an environment variable. Repeat for more."`
	EnvFile string          `placeholder:"FILE" help:"Read variables from this file, not from the folder's .env. One that git tracks is read only so."`
	Flags   procfile.Config `embed:""`
	Image   string          `placeholder:"REF|FILE" help:"Deploy an OCI image from a registry or a 'docker save' archive. FOLDER then gives only settings."`
	Node    string          `placeholder:"NAME" help:"Put a new app on this node and its neighbours."`
	Account string          `placeholder:"NAME" help:"The account that the app belongs to, or is to. Only the cluster's own token needs it."`
	NoStart bool            `help:"Register the app without running it. Its first request does."`
}

func (v *deployVerb) Run(ctx context.Context, api *client.Client) error {
	if err := app.CheckName(v.App.Name); err != nil {
		return err
	}
	if v.Account != "" {
		owner, err := api.Account(ctx, v.Account) // which an earlier release refuses
		if err != nil {
			return err
		}
		api = api.For(owner.ID)
	}
	begun, err := api.Begin(ctx, v.App.Name)
	if err != nil {
		return err
	}
	if v.Image == "" {
		v.Folder = cmp.Or(v.Folder, ".")
	}
	folder, removeClone, err := checkOut(ctx, v.Folder, v.Ref)
	if err != nil {
		return err
	}
	defer removeClone()
	if _, err := os.Stat(filepath.Join(folder, ".env")); err == nil && folder != v.Folder && v.EnvFile == "" {
		fmt.Fprintln(os.Stderr, "Not reading the repository's .env, since git tracks it: set variables with -e or --env-file.")
		v.EnvFile = os.DevNull
	}
	v.Folder = folder
	project, err := readProject(ctx, v.Folder, v.EnvFile, v.Flags, v.Env)
	if err != nil {
		return err
	}
	change, err := project.change()
	if err != nil {
		return err
	}
	if err := markReferences(ctx, api, v.App.Name, project.configEnv, &change); err != nil {
		return err
	}
	if len(project.debugFlags) > 0 {
		current, _, err := currentRelease(ctx, api, v.App.Name)
		if err := cmp.Or(err, checkDebugFlags(project.debugFlags, current)); err != nil {
			return err
		}
	}
	postDeploy, err := v.setUpByAppJSON(ctx, api, project, &change)
	if err != nil {
		return err
	}
	change.NoStart = v.NoStart
	if v.Image != "" {
		change.Note = "deploy " + v.Image
		err = v.sendImage(ctx, api, v.Image, project, &change)
	} else {
		change.Note = strings.TrimSpace("deploy " + commitOf(ctx, v.Folder))
		err = v.sendFolder(ctx, api, project, &change)
	}
	if err != nil {
		return err
	}
	change.Home, change.Began, change.Outset = v.Node, begun.Began, begun.Outset
	err = release(ctx, api, v.App.Name, change)
	namePostDeploy(postDeploy, v.App.Name, err == nil)
	return adviseOnTmp(err)
}

// adviseOnTmp says what to do when a node of an earlier release refuses Code.SeedsTmp. Such a node names only the field.
func adviseOnTmp(err error) error {
	if err != nil && strings.Contains(err.Error(), "seeds_tmp") {
		return fmt.Errorf("%w; until the nodes are upgraded, do without the image's files in /tmp by --hide /tmp", err)
	}
	return err
}

func checkScripts(folder string, p project) error {
	commands := []string{p.commands.Web, p.commands.Release, p.config.Build}
	for _, other := range p.commands.Others {
		commands = append(commands, other.Command)
	}
	for _, command := range commands {
		if err := checkScript(folder, command); err != nil && (p.config.Build == "" || command == p.config.Build) { // a build may mend the others
			return err
		}
	}
	return nil
}

// checkScript catches a command whose script has a CRLF after its #! line. The shell
// would say only that the script is not found.
func checkScript(folder, command string) error {
	program, _, _ := strings.Cut(command, " ")
	path := filepath.Join(folder, program)
	if info, err := os.Stat(path); !strings.Contains(program, "/") || !filepath.IsLocal(program) || err != nil || !info.Mode().IsRegular() {
		return nil
	}
	script, err := os.Open(path)
	if err != nil {
		return err
	}
	defer script.Close()
	line, _ := bufio.NewReader(script).ReadSlice('\n')
	if bytes.HasPrefix(line, []byte("#!")) && bytes.HasSuffix(line, []byte("\r\n")) && !bytes.Contains(line, []byte(" -")) { // options may ignore it
		return fmt.Errorf("%s has CRLF line ends, with which Linux cannot run it: save it with LF", path)
	}
	return nil
}

// sendImage uploads an image, and puts the result in change.
func (v *deployVerb) sendImage(ctx context.Context, api *client.Client, source string, p project, change *client.Change) error {
	if p.config.Build != "" {
		return errors.New("a build command is for folders, not for --image: put its steps in the image")
	}
	if err := oci.CheckHide(p.config.Hide); err != nil {
		return err
	}
	image, err := oci.Open(ctx, source)
	if err != nil {
		return err
	}
	defer image.Close()
	code := &client.Code{Web: image.Argv, OwnRoot: true, WorkDir: image.WorkDir, Env: image.Env, Workers: p.workers()}
	if p.commands.Web != "" {
		code.Web, code.Migrate = client.Shell(p.commands.Web), client.Shell(p.commands.Release)
	}
	if len(code.Web) == 0 {
		return fmt.Errorf("image %s has no CMD or ENTRYPOINT: add one, or name a folder with a Procfile", source)
	}
	fmt.Fprintln(os.Stderr, "Reading image", source)
	image.Hide = p.config.Hide
	if err := image.Flatten(); err != nil {
		return err
	}
	current, server, err := currentRelease(ctx, api, v.App.Name)
	if err != nil {
		return err
	}
	nameChangedSettings(current, *change)
	current.Version, current.ImageEnv = server.Version, server.ImageEnv // a site, such as a maintenance page, says nothing of where the files are
	if err := fitFolders(ctx, api, v.App.Name, image, p, current, change); err != nil {
		return err
	}
	if filled := image.FilledVolumes(); filled != "" {
		code.Env[app.DataVolumes] = filled
	}
	code.Bundle, err = api.Upload(ctx, image.Pack, showProgress())
	code.SeedsTmp, change.Code = image.SeedsTmp, code
	return err
}

// release applies a change and reports it. Every verb that makes a release ends here.
func release(ctx context.Context, api *client.Client, name string, change client.Change) error {
	if change.Began.IsZero() {
		begun, err := api.Begin(ctx, name)
		if err != nil {
			return err
		}
		change.Began, change.Outset = begun.Began, begun.Outset
	}
	describeSchedules(change.Schedules, os.Stderr)
	end, err := api.Deploy(ctx, name, change, os.Stderr)
	if err != nil {
		return err
	}
	if change.NoStart {
		fmt.Printf("%s v%d starts on its first request, at %s\n", name, end.Version, end.URL)
	} else {
		fmt.Printf("%s v%d answers at %s\n", name, end.Version, end.URL)
	}
	return nil
}

// showProgress redraws one line on a terminal, and prints a few lines anywhere else.
func showProgress() client.Progress {
	gap, lineEnd := 2*time.Second, "\n"
	if term.IsTerminal(int(os.Stderr.Fd())) {
		gap, lineEnd = 100*time.Millisecond, "\x1b[K\r"
	}
	shown := time.Now()
	return func(sent, total int64) {
		if sent < total && time.Since(shown) < gap {
			return
		}
		shown = time.Now()
		fmt.Fprintf(os.Stderr, "Uploading %s of %s (%d%%)%s", units.BytesSize(float64(sent)), units.BytesSize(float64(total)), 100*sent/total, lineEnd)
		if sent == total && lineEnd != "\n" {
			fmt.Fprintln(os.Stderr)
		}
	}
}
