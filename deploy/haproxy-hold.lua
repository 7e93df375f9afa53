-- Holds requests during a planned switch. haproxy-hold.cfg loads it.

local held_by, held_until, moves = nil, 0, 0

local function now()
    local time = core.now()
    return time.sec + time.usec / 1e6
end

core.register_action("hold", { "http-req" }, function(txn)
    while now() < held_until do core.msleep(5) end
    txn:set_var("txn.moves", moves)
end)

-- The hold ends by itself with the allowed pause, should no controller be left to end it.
core.register_action("pause", { "http-req" }, function(txn)
    held_by, held_until = txn:get_var("txn.operation"), now() + math.min(tonumber(txn:get_var("txn.seconds")), 60)
end)

-- The health checks take a second to find the new writer, so they are told. They correct whatever this gets wrong.
local function route_to(site)
    local serving = core.backends.serving and core.backends.serving.servers or {}
    for _, backend in pairs({ core.backends.writers, core.backends.writers_site }) do
        for name, server in pairs(backend.servers) do
            if name ~= site and name:sub(1, #site + 1) ~= site .. "-" then
                server:check_force_down()
            elseif not serving[name] or serving[name]:get_stats().status:match("^UP") then
                server:check_force_up()
            end
        end
    end
end

core.register_action("resume", { "http-req" }, function(txn)
    if held_by == txn:get_var("txn.operation") then
        local writer = txn:get_var("txn.writer")
        if writer and now() < held_until then
            route_to(writer)
            moves = moves + 1
            txn:set_var("proc.moves", moves)
            txn:unset_var("proc.moved_at")
        end
        held_by, held_until = nil, 0
    end
end)
