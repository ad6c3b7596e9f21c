# The reference app, on Debian's Ruby packages. ../README.md describes it.
require "digest/sha1"
require "digest/sha2"
require "json"
require "openssl"
require "pg"
require "rack"
require "redis"
require "securerandom"

ROUTES = 8
RECORDS_PER_MB = 1024
RECORD_BYTES = 896
KEY_BYTES = 16
TEXT_WORDS = 160
BATCH = 1024
WORDS = ENV.fetch("WORDS").split
CACHE = Redis.new # it connects when it is first used, so each worker has its own connection

Flat = Struct.new(:key, :body) do
  # @return [String]
  def content = key + body
  # @return [Integer]
  def weight = key.getbyte(0) + body.getbyte(-1)
end
Entry = Struct.new(:name, :amount)
Nested = Struct.new(:items) do
  # @return [String]
  def content = items.map { |entry| "#{entry.name}:#{entry.amount};" }.join
  # @return [Integer]
  def weight = items.sum { |entry| entry.amount + entry.name.getbyte(0) }
end

module Reference
  module_function

  # Yields one stream's records, a batch at a time, with the number of the first.
  # @param stream [String]
  # @param size [String] the variable that holds its size in MB
  def batches(stream, size)
    cipher = OpenSSL::Cipher.new("aes-128-ctr").encrypt
    cipher.key = Digest::SHA256.digest("#{ENV.fetch('SEED')}/#{stream}")[0, 16]
    cipher.iv = "\0" * 16
    zeros = "\0" * RECORD_BYTES
    0.step(ENV.fetch(size).to_i * RECORDS_PER_MB - 1, BATCH) { |first| yield first, Array.new(BATCH) { cipher.update(zeros) } }
  end

  # @param data [String]
  # @return [Flat, Nested]
  def record(data)
    case ENV.fetch("HEAP")
    when "objects"
      fields = data.unpack("CCn" * ENV.fetch("ENTRIES").to_i)
      return Nested.new(fields.each_slice(3).map { |first, second, amount| Entry.new("#{WORDS[first]}-#{WORDS[second]}", amount) })
    when "text"
      data = WORDS.values_at(*data.unpack("C#{TEXT_WORDS}")).join(" ")
    end
    Flat.new(*data.unpack("a#{KEY_BYTES}a*"))
  end

  # @param statement [String]
  # @return [Array<String>] the first column
  def sql(statement, *args)
    connection = Thread.current[:db] ||= PG.connect(ENV.fetch("DATABASE_URL"))
    connection.exec_params(statement, args).values.map(&:first)
  rescue PG::Error
    Thread.current[:db] = nil
    raise
  end

  # @return [Hash]
  def seed
    sql("CREATE TABLE IF NOT EXISTS items (id int PRIMARY KEY, body bytea NOT NULL)")
    sql("CREATE TABLE IF NOT EXISTS visits (id bigserial PRIMARY KEY, nonce bigint NOT NULL)")
    # Only append, and only before the first visit, so that a lost row stays lost.
    if sql("SELECT 1 FROM visits LIMIT 1").empty?
      last = sql("SELECT coalesce(max(id), -1) FROM items").first.to_i
      insert = "INSERT INTO items SELECT $1 + i, substr($2::bytea, i * $3 + 1, $3) FROM generate_series(0, $4 - 1) i ON CONFLICT DO NOTHING"
      batches("db", "DB_MB") { |first, batch| sql(insert, first, { value: batch.join, format: 1 }, RECORD_BYTES, BATCH) if first > last }
      sql("VACUUM ANALYZE items")
      sql("CHECKPOINT")
    end
    unless CACHE.exists?("item:#{ENV.fetch('CACHE_MB').to_i * RECORDS_PER_MB - 1}")
      batches("cache", "CACHE_MB") { |first, batch| CACHE.mset(*batch.each_with_index.flat_map { |data, i| ["item:#{first + i}", data] }) }
    end
    {}
  end

  # @param route [Integer]
  # @param query [Hash{String => String}]
  # @return [Hash]
  def visit(route, query)
    GC.start if query["sweep"] == "collect"
    sum = query["sweep"] == "read" ? RECORDS.sum(&:weight) : 0
    share = RECORDS.size / ROUTES
    fixed = Array.new(query["fixed"].to_i) { |i| (query["set"].to_i + i * 2_654_435_761) % share }
    heap = Digest::SHA1.new
    (fixed + query["ids"].split(",").map(&:to_i)).each { |id| heap << RECORDS[route * share + id].content }
    cached = CACHE.get("item:#{query['key']}")
    row = PG::Connection.unescape_bytea(sql("SELECT body FROM items WHERE id = $1", query["row"]).first)
    sql("INSERT INTO visits (nonce) VALUES ($1)", query["nonce"])
    { heap: heap.hexdigest, cache: cached ? Digest::SHA1.hexdigest(cached) : "", row: Digest::SHA1.hexdigest(row), sum: sum }
  end

  # @param env [Hash]
  # @return [Array]
  def call(env)
    _, verb, route = env["PATH_INFO"].split("/")
    answer = case verb
             when "route" then visit(route.to_i, Rack::Utils.parse_query(env["QUERY_STRING"]))
             when "seed" then seed
             when "audit" then { nonces: sql("SELECT nonce FROM visits").map(&:to_i) }
             else {}
             end
    body = JSON.generate(answer.merge(IDENTITY))
    [200, { "Content-Length" => body.bytesize.to_s }, [body]]
  end
end

started = Time.now
RECORDS = []
Reference.batches("heap", "HEAP_MB") { |_, batch| batch.each { |data| RECORDS << Reference.record(data) } }
IDENTITY = { boot: SecureRandom.uuid, boot_ms: (Time.now - started) * 1000 }.freeze

run Reference
