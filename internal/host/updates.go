package host

import (
	"cmp"
	"context"
	"slices"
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

// fetchPatience outlasts a request, since the boot that follows it costs the cache.
const fetchPatience = 20 * time.Second

// Kept returns the node's copies of the files that its images map.
func (h *Host) Kept() *kept.Store { return h.kept }

// PostgresMajors returns the versions of PostgreSQL that a boot could run now.
func (h *Host) PostgresMajors() app.Majors { return app.MajorsOf(h.PostgresVersions()...) }

// PostgresVersions lists them. It starts no program.
func (h *Host) PostgresVersions() []int {
	return slices.Compact(slices.Sorted(slices.Values(append(service.DebianMajors(), h.postgresMajor))))
}

// majorForNew returns the version that a stack's database gets if it has none yet: the chosen one, once the other nodes have it too.
func (h *Host) majorForNew(ctx context.Context, id app.ID) int {
	if own := h.PostgresMajors(); h.opts.CommonMajors != nil && own != app.MajorsOf(h.postgresMajor) {
		if common := h.opts.CommonMajors(ctx, id, own); common != 0 {
			return common.Nearest(h.postgresMajor)
		}
	}
	return h.postgresMajor
}

// keeping says where a program's files are kept. A container image brings its own.
func (h *Host) keeping(p program) capture.Keeping {
	if p.imageRoot != "" {
		return capture.Keeping{OwnRoot: true}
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

// Need is what one part asks of the node's files.
type Need struct {
	// Files are the system's that its image maps. An outdated part that runs has those of the image that it woke from.
	Files []kept.File
	// Outdated says that it runs on, or was stopped over, files that are no longer installed.
	Outdated bool
}

// Needs describes each part of a stack, as far as it runs or has its image on this node.
func (h *Host) Needs(id app.ID, sealed Sealed, release app.Release) map[app.Part]Need {
	needs, parts := map[app.Part]Need{}, sealed.Parts
	var running map[app.Part]*process
	found, awake := h.instances.Load(id)
	if awake {
		parts, running = found.(*Instance).sealedParts(), found.(*Instance).running()
	}
	for name, part := range parts {
		need := Need{Outdated: IsToBoot(part.Note)}
		if part.HasProcess() && (name != app.Web || part.Version == release.Version) {
			if mayPredateProxy(name, part) {
				list, err := h.describeImage(id, name, part.Image)
				need.Outdated = need.Outdated || err == nil && !list.trustsProxy
			}
			need.Files, _ = h.FilesOf(id, name, part.Image, release) // the next survey asks again
		}
		needs[name] = need
	}
	for name, proc := range running {
		need := Need{Outdated: proc.isOutdated()}
		if need.Outdated && proc.pager != nil {
			need.Files, _ = h.FilesOf(id, name, proc.in.spec.Sealed.Parts[name].Image, release)
		}
		if name == app.DB {
			installed := h.KeepModules()
			for server, seen := range proc.modules {
				need.Files = append(need.Files, kept.File{Digest: seen})
				need.Outdated = need.Outdated || cmp.Or(installed[server], seen) != seen
			}
		}
		needs[name] = need
	}
	return needs
}

// RunsSteadily reports whether a stack is awake with no part on its way up or down. Of such a part Needs knows nothing.
func (h *Host) RunsSteadily(id app.ID) bool {
	found, awake := h.instances.Load(id)
	return awake && found.(*Instance).ctx.Err() == nil && len(found.(*Instance).sealedParts()) == len(app.Parts)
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

func (p *process) isOutdated() bool { return p.predatesProxy || p.runsFormerFiles() }

func (p *process) runsFormerFiles() bool {
	if p.imageRoot != "" {
		return p.cell.HoldsReplaced(nil)
	}
	return p.cell.HoldsReplaced(p.in.host.kept.IsFormer)
}
