package host

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// startWorkers lets the workers of an app that boots begin. Those of a candidate wait for this until it is
// promoted: it might be abandoned, and killed with a job in hand.
func (p *process) startWorkers() {
	if len(p.Workers) == 0 {
		return
	}
	scratch, err := p.cell.OpenDir(sandbox.TempDir)
	if err == nil {
		defer scratch.Close()
		err = scratch.Mkdir(service.ServingFolder, 0o755)
	}
	if uid := p.in.uid; err == nil { // an image has only the tenant's files, and a worker may not have looked yet
		err = scratch.Lchown(service.ServingFolder, uid, uid)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		p.in.log.Printf("the workers were not started: %v", err)
	}
}

// Workers describes the app's workers, if it runs.
func (in *Instance) Workers() (workers []app.WorkerStatus) {
	proc := in.web.current()
	if proc == nil || len(proc.Workers) == 0 {
		return nil
	}
	scratch, err := proc.cell.OpenDir(sandbox.TempDir)
	if err != nil {
		return nil // it has just ended
	}
	defer scratch.Close()
	for _, worker := range proc.Workers {
		status := app.WorkerStatus{Name: worker.Name, State: "starting"}
		note, _ := readNote(scratch, path.Join(service.WorkersFolder, worker.Name))
		if restarts, state, found := strings.Cut(note, " "); found {
			status.State = state
			status.Restarts, _ = strconv.Atoi(restarts)
		}
		workers = append(workers, status)
	}
	return workers
}

// mayYetFinish reports whether a worker would not be started again if it left now with status 0.
func (p *process) mayYetFinish(worker app.WorkerStatus) bool {
	scratch, err := p.cell.OpenDir(sandbox.TempDir)
	if err != nil {
		return false // it has just ended
	}
	defer scratch.Close()
	_, err = scratch.Lstat(path.Join(service.WorkersFolder, worker.Name+".lasting"))
	return err != nil && worker.Restarts == 0 && worker.State != "finished"
}

func (p *process) titles() (titles []string) {
	for member := range p.cell.Members() {
		if title := member.Title(); !service.IsSupervisor(title) {
			titles = append(titles, title)
		}
	}
	return titles
}

// workersWith counts the workers that have one of the pids among their own processes.
func (p *process) workersWith(pids []int) int {
	parents, supervises := map[int]int{}, map[int]bool{}
	for member := range p.cell.Members() {
		pid, parent := member.PIDs()
		parents[pid], supervises[pid] = parent, service.IsSupervisor(member.Title())
	}
	workers := map[int]bool{}
	for _, pid := range pids {
		for steps := len(parents); steps > 0 && pid != 0 && !supervises[pid]; steps-- { // a pid that is used again could close a loop
			pid = parents[pid]
		}
		if supervises[pid] {
			workers[pid] = true
		}
	}
	return len(workers)
}

// Logf adds a line from the platform to the app's log.
func (in *Instance) Logf(format string, args ...any) { in.log.Printf(format, args...) }

// readNote returns the start of a tenant's file, or "" if it is no readable regular file.
func readNote(dir *os.Root, name string) (string, error) {
	file, err := dir.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return "", err
	}
	text, err := io.ReadAll(io.LimitReader(file, 64))
	return strings.TrimSpace(strings.ToValidUTF8(string(text), "?")), err
}
