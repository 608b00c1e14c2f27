#!lua name=attempts
-- Fenced attempts on Valkey, for streams with one step at a time.
--
--   f:<stream>  the fence: the latest attempt, whether it has committed, and the stream's next offset
--   i:<stream>  a list with one index entry per committed attempt
--   s:<writer>  a Valkey stream with the records of an open attempt, after one placeholder entry
--   p:<writer>  the same key, renamed by prepare
--
-- An append needs no script. It is XADD s:<writer> NOMKSTREAM with the id 1-<next sequence>, so Valkey itself
-- refuses it once open, prepare or abort has removed the key, and drops a duplicate. Its one value holds all of
-- its records, each after its length.

local INDEX_ENTRY = '>dddds' -- offset, run, task, attempt, writer

local function load_fence(stream)
  local packed = redis.call('GET', 'f:' .. stream)
  if not packed then
    return { run = -1, task = 0, attempt = 0, writer = '', committed = true, next_offset = 0 }
  end
  local run, task, attempt, writer, committed, next_offset = cmsgpack.unpack(packed)
  return {
    run = run, task = task, attempt = attempt, writer = writer, committed = committed, next_offset = next_offset,
  }
end

local function store_fence(stream, fence)
  redis.call('SET', 'f:' .. stream,
    cmsgpack.pack(fence.run, fence.task, fence.attempt, fence.writer, fence.committed, fence.next_offset))
end

local function withdraw_records(writer)
  redis.call('DEL', 's:' .. writer, 'p:' .. writer)
end

local function parse_next_sequence(entry)
  return tonumber(string.sub(entry[1], 3))
end

-- Returns nil if the key does not exist.
local function count_records(key)
  local last_entry = redis.call('XREVRANGE', key, '+', '-', 'COUNT', 1)[1]
  return last_entry and parse_next_sequence(last_entry)
end

-- Returns the offset and the epoch as four doubles, the 32-bit record count, then the records.
local function encode_commit(offset, run, task, attempt, writer)
  local entries = redis.call('XRANGE', 'p:' .. writer, '-', '+')
  local parts = { struct.pack('>ddddI4', offset, run, task, attempt, parse_next_sequence(entries[#entries])) }
  for index, entry in ipairs(entries) do
    parts[index + 1] = entry[2][2]
  end
  return table.concat(parts)
end

local function open_attempt(_, arguments)
  local stream, writer = arguments[1], arguments[2]
  local run, task, attempt = tonumber(arguments[3]), tonumber(arguments[4]), tonumber(arguments[5])
  local fence = load_fence(stream)
  if run == fence.run and task == fence.task then
    if fence.committed or attempt <= fence.attempt then
      return redis.error_reply('FENCED by another attempt of the task')
    end
  elseif run < fence.run or (run == fence.run and task < fence.task) then
    return redis.error_reply('FENCED by a later task')
  elseif not fence.committed and redis.call('EXISTS', 'p:' .. fence.writer) == 1 then
    return redis.error_reply('IN_DOUBT an earlier task is prepared')
  end
  if not fence.committed then
    withdraw_records(fence.writer)
  end
  fence.run, fence.task, fence.attempt, fence.writer, fence.committed = run, task, attempt, writer, false
  store_fence(stream, fence)
  redis.call('XADD', 's:' .. writer, '1-0', 'r', '')
  return 0
end

local function prepare_attempt(_, arguments)
  local writer, record_count = arguments[2], tonumber(arguments[3])
  local stored_count = count_records('s:' .. writer)
  if not stored_count then
    return redis.error_reply('FENCED the attempt is not open')
  elseif stored_count ~= record_count then
    return redis.error_reply('SEQUENCE_GAP the attempt has ' .. stored_count .. ' records')
  end
  redis.call('RENAME', 's:' .. writer, 'p:' .. writer)
  return 0
end

-- Returns the attempt's offset and record count.
local function commit_attempt(_, arguments)
  local stream, writer = arguments[1], arguments[2]
  local fence = load_fence(stream)
  local record_count = count_records('p:' .. writer)
  if fence.writer ~= writer then
    return redis.error_reply('ALREADY_RESOLVED the attempt has a successor')
  elseif not record_count then
    return redis.error_reply('NOT_PREPARED the attempt is open or aborted')
  elseif fence.committed then
    return { fence.next_offset - record_count, record_count }
  end
  local offset = fence.next_offset
  fence.committed, fence.next_offset = true, offset + record_count
  store_fence(stream, fence)
  redis.call('RPUSH', 'i:' .. stream, struct.pack(INDEX_ENTRY, offset, fence.run, fence.task, fence.attempt, writer))
  if redis.call('PUBSUB', 'NUMSUB', stream)[2] > 0 then
    -- Readers connect to the primary, so the replicas need no copy of the message.
    redis.set_repl(redis.REPL_NONE)
    redis.call('PUBLISH', stream, encode_commit(offset, fence.run, fence.task, fence.attempt, writer))
  end
  return { offset, record_count }
end

local function abort_attempt(_, arguments)
  local fence = load_fence(arguments[1])
  if fence.writer == arguments[2] then
    if fence.committed then
      return redis.error_reply('OUTCOME_CONFLICT the attempt has committed')
    end
    withdraw_records(fence.writer)
  end
  return 0
end

-- Returns the stream's next offset, then its commits from first_offset on, or none if that is negative.
local function read_stream(_, arguments)
  local stream, first_offset = arguments[1], tonumber(arguments[2])
  local reply = { load_fence(stream).next_offset }
  if first_offset >= 0 then
    for _, entry in ipairs(redis.call('LRANGE', 'i:' .. stream, 0, -1)) do
      local offset, run, task, attempt, writer = struct.unpack(INDEX_ENTRY, entry)
      if offset >= first_offset then
        reply[#reply + 1] = encode_commit(offset, run, task, attempt, writer)
      end
    end
  end
  return reply
end

redis.register_function('open_attempt', open_attempt)
redis.register_function('prepare_attempt', prepare_attempt)
redis.register_function('commit_attempt', commit_attempt)
redis.register_function('abort_attempt', abort_attempt)
redis.register_function('read_stream', read_stream)
