# The app's own folder is read-only.
config.logger = Logger.new($stdout)
config.paths["tmp"] = "/tmp"
config.cache_store = :file_store, "/tmp/cache"
