// Next.js stores a page that it has refreshed among the release's files, which are read-only.
// This keeps such pages on the volume, for as long as their build is the one that runs.
function keepNextPages() {
  const fs = require("fs");
  const path = require("path");
  const HOME = "/data/.next-pages";
  const isWritable = (name) => {
    try {
      fs.accessSync(name, fs.constants.W_OK);
      return true;
    } catch (_) {
      return false;
    }
  };
  const { existsSync: exists, readFileSync } = fs;
  const usesNext = (dir) => exists(dir + "/.next/BUILD_ID") || exists(dir + "/node_modules/next") || (dir !== "/" && usesNext(path.dirname(dir)));
  if (!["/proc/self/cwd", path.dirname(process.argv[1] || "/")].some((dir) => usesNext(path.resolve(dir))) || !isWritable("/data")) return;

  // Only its paths tell where Next.js has put a build.
  const builds = new Map();
  const buildIn = (output) => {
    if (!builds.has(output) && exists(output + "/BUILD_ID") && exists(output + "/server")) {
      const identity = readFileSync(output + "/BUILD_ID") + " " + fs.statSync(output + "/server").mtimeMs; // an app may give all builds one ID
      builds.set(output, isWritable(output + "/server") ? "" : require("crypto").createHash("sha256").update(identity).digest("hex").slice(0, 16));
    }
    return builds.get(output);
  };
  const copyOf = (name) => {
    if (typeof name !== "string" || !path.isAbsolute(name) || name.endsWith(".js")) return "";
    const parts = path.normalize(name).split("/server/");
    for (let i = 1; i < parts.length; i++) {
      const build = buildIn(parts.slice(0, i).join("/server/"));
      if (build) return path.join(HOME, build, parts.slice(i).join("/server/"));
    }
    return "";
  };
  for (const call of ["link", "rename", "unlink"]) {
    const plain = fs.promises[call];
    fs.promises[call] = (...names) => plain(...names.map((name) => copyOf(name) || name));
  }
  for (const [api, call] of [[fs, "existsSync"], [fs, "readFileSync"], [fs.promises, "readFile"], [fs.promises, "stat"]]) {
    const plain = api[call];
    api[call] = (name, ...rest) => {
      const copy = copyOf(name);
      return plain(copy && exists(copy) ? copy : name, ...rest);
    };
  }

  const { mkdir, readdir, rename, rm, statfs, writeFile } = fs.promises;
  const sweep = async () => {
    for (const other of await readdir(HOME)) if (![...builds.values()].includes(other)) await rm(path.join(HOME, other), { recursive: true });
  };
  let swept;
  fs.promises.mkdir = async (name, ...rest) => (copyOf(name) ? undefined : mkdir(name, ...rest));
  fs.promises.writeFile = async (name, ...rest) => {
    const copy = copyOf(name);
    if (!copy) return writeFile(name, ...rest);
    // Visitors can ask for any number of pages, which must leave room for the app's data.
    const disk = statfs && (await statfs("/data"));
    if (disk && disk.bavail < disk.blocks / 10 && !exists(copy)) throw new Error("/data is too full for another page");
    const draft = path.join(path.dirname(copy), "draft" + Math.random());
    await mkdir(path.dirname(copy), { recursive: true });
    swept = swept || sweep().catch(() => {}); // the next boot tries again
    try {
      await writeFile(draft, ...rest);
      await rename(draft, copy);
    } catch (error) {
      fs.unlink(draft, () => {});
      throw error;
    }
  };
}

keepNextPages();
