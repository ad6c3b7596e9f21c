package host

import (
	"cmp"
	"context"
	"sync"
	"time"
	"unique"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/kept"
	"tidewell/internal/host/service"
)

// RenewalNote is the note of a part that was stopped so that it would boot with what is installed by then.
const RenewalNote = "it was stopped cleanly for an update of its node"

// fetchPatience outlasts a request, since the boot that follows it costs the cache.
const fetchPatience = 20 * time.Second

// Kept returns the node's copies of the files that its images map.
func (h *Host) Kept() *kept.Store { return h.kept }

// keeping says where a program's files are kept. A container image brings its own.
func (h *Host) keeping(p program) capture.Keeping {
	if p.imageRoot != "" {
		return capture.Keeping{}
	}
	return capture.Keeping{Store: h.kept}
}

// fetchFiles waits for the kept files that a restore lacks.
func (in *Instance) fetchFiles(ctx context.Context, files []kept.File) {
	if fetch := in.host.opts.FetchFiles; fetch != nil {
		ctx, cancel := context.WithTimeout(ctx, fetchPatience)
		defer cancel()
		fetch(ctx, in.spec.ID, files)
	}
}

// KeepModules keeps those of each installed PostgreSQL, which spares fetching them for an image of the same build.
func (h *Host) KeepModules() (byServer map[string]kept.Digest) {
	byServer = map[string]kept.Digest{}
	for _, server := range h.opts.Programs.PostgresServers() {
		if digest := (postgresModules{store: h.kept}).Keep(server); digest != (kept.Digest{}) {
			byServer[server] = digest
		}
	}
	return byServer
}

// pinModules shows a PostgreSQL, whichever its version, a copy of the installed modules, which an update cannot change under it.
// A node that is short of disk has no copy, and holds the installed ones open instead.
func (p *process) pinModules() {
	h := p.in.host
	for server, digest := range h.KeepModules() {
		if err := (postgresModules{h.kept, func() *process { return p }}).Show(server, digest); err != nil {
			h.opts.Logger.Debug("PostgreSQL runs on the installed modules", "stack", p.in.spec.ID, "error", err)
			delete(p.modules, server)
		}
	}
	for _, server := range h.opts.Programs.PostgresServers() {
		if _, isShown := p.modules[server]; !isShown && service.PostgresModules(server) != "" {
			if err := p.cell.Hold(service.PostgresModules(server), "*.so"); err != nil {
				h.opts.Logger.Debug("PostgreSQL's modules are not all held", "stack", p.in.spec.ID, "error", err)
			}
		}
	}
}

// postgresModules are loaded afresh by each session, and a newer one may disagree with the server about its structures.
type postgresModules struct {
	store *kept.Store
	proc  func() *process
}

func (m postgresModules) Keep(server string) kept.Digest {
	return m.store.KeepLibraries(service.PostgresModules(server))
}

func (m postgresModules) Show(server string, digest kept.Digest) error {
	dir, err := m.store.Libraries(digest)
	if err != nil {
		return err
	}
	m.proc().modules[server] = digest
	return m.proc().cell.Attach(dir, service.PostgresModules(server), false)
}

// mappedFiles remembers what the image of each part maps that was last asked about.
type mappedFiles struct {
	byFolder sync.Map // partOf to fileList
}

type partOf struct {
	id   app.ID
	part app.Part
}

type fileList struct {
	ref   image.Ref
	files []unique.Handle[kept.File] // most images map the same

	trustsProxy bool
}

func (m *mappedFiles) forget(id app.ID) {
	for _, part := range app.Parts {
		m.byFolder.Delete(partOf{id, part})
	}
}

// FilesOf lists the system's files that an image maps: none, if it is missing or damaged, or holds no process.
func (h *Host) FilesOf(id app.ID, part app.Part, ref image.Ref, release app.Release) ([]kept.File, error) {
	if part == app.Web && release.OwnRoot {
		return nil, nil
	}
	list, err := h.describeImage(id, part, ref)
	if damage.Proved(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	files := make([]kept.File, len(list.files))
	for i, file := range list.files {
		files[i] = file.Value()
	}
	return files, nil
}

func (h *Host) describeImage(id app.ID, part app.Part, ref image.Ref) (fileList, error) {
	cached, _ := h.mapped.byFolder.Load(partOf{id, part})
	if list, _ := cached.(fileList); list.ref == ref {
		return list, nil
	}
	metadata, err := image.ReadMeta(h.ImageDir(id, part), ref)
	if err != nil {
		return fileList{}, err
	}
	list := fileList{ref: ref, trustsProxy: part == app.Web && trustsProxy(metadata)}
	files, _ := capture.MappedFiles(metadata)
	for _, file := range files {
		if file.Path == "" || h.kept.Covers(file.Path) {
			list.files = append(list.files, unique.Make(file))
		}
	}
	h.mapped.byFolder.Store(partOf{id, part}, list)
	return list, nil
}

// Needs returns the system's files that a stack's images on this node map, and
// whether a part runs on, or was stopped over, files that are no longer installed.
func (h *Host) Needs(id app.ID, sealed Sealed, release app.Release) (files []kept.File, outdated bool) {
	parts := sealed.Parts
	if found, awake := h.instances.Load(id); awake {
		in := found.(*Instance)
		parts, outdated = in.sealedParts(), in.runsFormerFiles()
		if db := in.db.current(); db != nil {
			installed := h.KeepModules()
			for server, seen := range db.modules {
				files = append(files, kept.File{Digest: seen})
				outdated = outdated || cmp.Or(installed[server], seen) != seen
			}
		}
	}
	for name, part := range parts {
		outdated = outdated || part.Note == RenewalNote
		if part.HasProcess() && (name != app.Web || part.Version == release.Version) {
			if mayPredateProxy(name, part) {
				list, err := h.describeImage(id, name, part.Image)
				outdated = outdated || err == nil && !list.trustsProxy
			}
			mapped, _ := h.FilesOf(id, name, part.Image, release) // the next survey asks again
			files = append(files, mapped...)
		}
	}
	return files, outdated
}

// trustsProxyLabel repeats SealedPart.TrustsProxy in the image, since a stack at the oldest level cannot record it.
const trustsProxyLabel = "trusts the proxy"

func trustsProxy(metadata []byte) bool {
	label, _ := capture.LabelOf(metadata) // an image that cannot be decoded never runs
	return label == trustsProxyLabel
}

// mayPredateProxy reports whether, by its seal, an image's visitors must come from 127.0.0.1, where they would pass for local.
func mayPredateProxy(name app.Part, sealed SealedPart) bool {
	return name == app.Web && !sealed.TrustsProxy
}

func (in *Instance) sealedParts() map[app.Part]SealedPart {
	in.mu.Lock()
	defer in.mu.Unlock()
	parts := map[app.Part]SealedPart{}
	for name, p := range in.parts {
		if !p.isAwaited() {
			parts[name] = p.sealed
		}
	}
	return parts
}

func (in *Instance) runsFormerFiles() bool {
	for _, proc := range in.running() {
		if proc.predatesProxy || proc.runsFormerFiles() {
			return true
		}
	}
	return false
}

func (p *process) runsFormerFiles() bool {
	if p.cell.HoldsReplaced() {
		return true
	} else if p.imageRoot != "" {
		return false
	}
	for member := range p.cell.Members() {
		if member.MapsAny(p.in.host.kept.IsFormer) {
			return true
		}
	}
	return false
}

// stopForRenewal stops the frozen parts if the spec asks for that. The app goes first, so that it never finds its neighbours gone.
func (in *Instance) stopForRenewal(ctx context.Context) error {
	if in.spec.Renewing == nil || !in.spec.Renewing() {
		return nil
	}
	for _, name := range app.Parts {
		if err := in.parts[name].stopFrozen(ctx, RenewalNote); err != nil {
			return err
		}
	}
	return nil
}
