-- Queries as people write them, one to a line, in the notation of forms.py. Each must be answered as DuckDB does.
-- One that ends in a semicolon has one right order. ID stands for some node's id.

-- Each of these once gave wrong rows.
SELECT key FROM nodes WHERE (depth + 1234567.89)::decimal(12, 2) = 1234570.89
SELECT * FROM (SELECT a.key, a.time AS t1, b.time AS t2 FROM events a JOIN events b ON a.key IS NOT DISTINCT FROM b.key) WHERE t1 = t2
SELECT kind FROM events EXCEPT ALL SELECT kind FROM path_to(ID)
SELECT kind FROM events INTERSECT ALL SELECT kind FROM path_to(ID)
SELECT id FROM nodes n WHERE EXISTS (SELECT 1 FROM events a, events b WHERE a.id = n.id AND a.kind = 'log' AND b.id = n.parent AND b.kind = 'fault')
SELECT * FROM (SELECT 'crash' AS what, count(*) AS n FROM events WHERE kind = 'crash' UNION ALL SELECT 'pass', count(*) FROM events WHERE kind = 'pass') WHERE what = 'pass'
SELECT count(*) FROM events HAVING (SELECT count(*) FROM nodes) > 1000
SELECT DISTINCT id FROM (SELECT f.id, e.kind FROM (SELECT DISTINCT id FROM events) f JOIN events e ON e.parent = f.id GROUP BY f.id, e.kind)
SELECT * FROM (SELECT f.id, e.kind FROM (SELECT DISTINCT id FROM events) f JOIN events e ON e.parent = f.id GROUP BY f.id, e.kind) ORDER BY id, kind DESC;
SELECT id, s.children FROM nodes n, LATERAL (SELECT count(*) AS children FROM nodes c WHERE c.parent = n.id HAVING count(*) > 1) s
SELECT id, (SELECT max(kind) FROM events e WHERE e.id = n.id HAVING count(*) < 2) FROM nodes n
SELECT count(*) FROM nodes a JOIN nodes b ON ifnull(a.parent, 0) = b.id
WITH every AS (SELECT c.kind AS child, p.kind AS above, count(*) AS n FROM events c JOIN events p ON c.parent = p.id GROUP BY 1, 2), early AS (SELECT c.kind AS child, p.kind AS above, count(*) AS n FROM events c JOIN events p ON c.parent = p.id WHERE c.depth < 10 GROUP BY 1, 2) SELECT a.child, a.above, a.n, b.n AS early FROM every a JOIN early b ON a.above = b.above AND a.child = b.child
SELECT «body->>'type' || ' ' || body->>'ms'¦member(body, 'type') || ' ' || member(body, 'ms')» FROM events
SELECT p.id, p.seq FROM events p JOIN LATERAL (SELECT kind FROM events c WHERE c.parent = p.id) s USING (kind)
SELECT abs(time) AS time FROM (SELECT DISTINCT time FROM events) ORDER BY time LIMIT 3;
SELECT ms::int AS ms FROM (SELECT DISTINCT «body->>'ms'¦member(body, 'ms')» AS ms FROM events WHERE kind = 'fault') ORDER BY ms NULLS LAST LIMIT 3;
SELECT bool_and(n = m) FROM (SELECT id, seq, row_number() OVER (PARTITION BY time ORDER BY id, seq ROWS UNBOUNDED PRECEDING) AS n FROM (SELECT * FROM events WHERE kind = 'log' UNION ALL SELECT * FROM events WHERE kind <> 'log') LIMIT 20) JOIN (SELECT id, seq, rank() OVER (PARTITION BY time ORDER BY id, seq) AS m FROM events) USING (id, seq)
SELECT max(depth) FILTER (WHERE depth > 2) OVER (ORDER BY depth, id, seq) AS m FROM events ORDER BY m NULLS LAST LIMIT 2;
SELECT a.depth, b.key FROM (SELECT depth, key FROM events ORDER BY key LIMIT 1000) b JOIN (SELECT depth FROM nodes ORDER BY depth LIMIT 1000) a ON a.depth = b.depth ORDER BY a.depth, b.key;
SELECT n AS events, 100 - n AS n FROM (SELECT depth, count(*) AS n FROM events GROUP BY depth) ORDER BY n LIMIT 2;
SELECT * FROM (SELECT id, depth FROM nodes) n LEFT JOIN (SELECT id, kind FROM events) e USING (id)
SELECT depth, c.n, p.n FROM (SELECT depth, count(*) AS n FROM events WHERE kind = 'crash' GROUP BY depth) c FULL JOIN (SELECT depth, count(*) AS n FROM events WHERE kind = 'pass' GROUP BY depth) p USING (depth)
WITH RECURSIVE steps AS (SELECT DISTINCT p.kind AS a, c.kind AS b FROM events c JOIN events p ON c.parent = p.id), reach AS (SELECT 'follows' AS how, a, b FROM steps UNION SELECT how, reach.a, steps.b FROM reach JOIN steps ON steps.a = reach.b) SELECT a, b FROM reach
SELECT body FROM events WHERE «body ~ '\\b'¦regexp_matches(body, '\\b')»
SELECT count(*) FROM (SELECT * FROM (SELECT depth, count(*) AS n FROM events GROUP BY depth) WHERE random() < 0.5 EXCEPT SELECT depth, count(*) FROM events GROUP BY depth)
SELECT id FROM nodes WHERE try_cast(depth AS decimal(2, 1)) > 4::decimal(2, 1)
SELECT «body->>'type'¦member(body, 'type')» FROM events
SELECT id FROM nodes WHERE id = ID«.0¦»
SELECT kind, count(*) FROM events GROUP BY 1, kind, depth HAVING sum(time) > 0
SELECT depth, sum(time) OVER (w ROWS 1 PRECEDING) FROM events WINDOW w AS (PARTITION BY kind ORDER BY id, seq)
SELECT * FROM (WITH «RECURSIVE¦» t AS (SELECT 1 AS n UNION ALL SELECT 2 ORDER BY n DESC LIMIT 1) SELECT * FROM t)

-- Names
SELECT id, id, id::text, count(*), count(*) FROM nodes GROUP BY id
SELECT a.id, b.id FROM nodes a JOIN nodes b ON a.id = b.parent ORDER BY b.id, 1;
SELECT count(*) FROM (SELECT * FROM nodes a JOIN nodes b ON a.id = b.parent)
SELECT depth + 1 AS depth FROM nodes ORDER BY nodes.depth DESC;
SELECT -depth AS depth FROM nodes ORDER BY depth + 0;
SELECT kind, max(time) AS time FROM events GROUP BY kind HAVING time > 3 ORDER BY max(events.time), kind;
SELECT kind, sum(time) AS time FROM events GROUP BY kind HAVING sum(time) > 3
SELECT depth / 2 AS depth, count(*) FROM events GROUP BY depth / 2 HAVING «¦events.»depth / 2 > 1
SELECT depth / 2 AS half, count(*) AS n FROM events GROUP BY half HAVING n > 1 AND half > 0 ORDER BY n * -1, half;
SELECT depth + 1 AS depth, count(*) FROM events GROUP BY depth HAVING depth > 3
SELECT id, rank() OVER (ORDER BY depth) AS depth FROM nodes QUALIFY depth > 3
SELECT id, seq, row_number() OVER (PARTITION BY kind ORDER BY depth, id, seq) AS n FROM events QUALIFY n = 1
SELECT upper(kind) AS k, count(*) AS n FROM events GROUP BY k QUALIFY rank() OVER (ORDER BY n DESC) <= 2
SELECT kind, 5 AS five, count(*) FROM events GROUP BY five, kind
SELECT kind, depth, count(*) FROM events GROUP BY ALL
SELECT kind, count(*), grouping(kind) FROM events GROUP BY ROLLUP (1)
SELECT kind, depth, count(*) FROM events GROUP BY kind, ROLLUP (depth)
SELECT count(*) FROM events GROUP BY ()
SELECT kind, depth, count(*) FROM events GROUP BY (kind, depth)
SELECT KIND, COUNT(*) AS "N" FROM Events E GROUP BY e.Kind ORDER BY "N", 1;
SELECT DISTINCT lower(kind) FROM events ORDER BY lower(kind);
SELECT DISTINCT ON (1) kind, depth FROM events ORDER BY 1, depth DESC;
SELECT e.*, n.depth FROM (SELECT id, kind FROM events) e RIGHT JOIN nodes n USING (id)
SELECT * EXCLUDE (depth) FROM (SELECT id, depth, key FROM nodes) NATURAL LEFT JOIN (SELECT id, kind FROM events)
SELECT id, count(kind) FROM nodes LEFT JOIN events USING (id) GROUP BY id ORDER BY id;
SELECT id FROM nodes a FULL JOIN (SELECT parent AS id FROM nodes) b USING (id) WHERE EXISTS (SELECT 1 FROM nodes x JOIN events y USING (id) WHERE id = a.parent)
SELECT count(*) FROM nodes a LEFT JOIN (nodes b JOIN events c USING (id)) ON b.parent = a.id
SELECT count(*) FROM events a «RIGHT SEMI JOIN nodes b ON a.id = b.id¦RIGHT JOIN nodes b ON false WHERE b.id IN (SELECT id FROM events)»
SELECT count(*) FROM events a «RIGHT ANTI JOIN nodes b ON a.id = b.id¦RIGHT JOIN nodes b ON false WHERE b.id NOT IN (SELECT id FROM events)»
SELECT x, kind FROM (SELECT depth, kind FROM events) t (x)
WITH events AS (SELECT * FROM events WHERE kind = 'log') SELECT count(*) FROM events, (WITH events AS (SELECT 1) SELECT * FROM events)
WITH t (k, n) AS (SELECT kind, count(*) FROM events GROUP BY 1) SELECT k FROM t WHERE n = (SELECT max(n) FROM t)
FROM (FROM nodes SELECT id)
SELECT kind FROM events UNION SELECT key FROM nodes ORDER BY kind LIMIT 3;
VALUES (1, 'a'), (2, NULL) ORDER BY 1 DESC;
SELECT * FROM unnest([3, 1, 2]) ORDER BY 1;
SELECT id FROM nodes ORDER BY id «LIMIT 2, 3¦LIMIT 3 OFFSET 2»;
SELECT id FROM nodes ORDER BY id LIMIT ALL OFFSET 1 + 1;
WITH t AS (SELECT id FROM nodes ORDER BY depth DESC, id) SELECT * FROM t LIMIT 3;
SELECT t.l[1], t.s.a, s.a FROM (SELECT [depth] AS l, «named_struct('a', depth)¦{'a': depth}» AS s FROM nodes) t

-- Subqueries
SELECT id, (SELECT key FROM nodes p WHERE p.id = n.parent) FROM nodes n
SELECT id, (SELECT kind FROM events e WHERE e.id = n.id ORDER BY seq DESC LIMIT 1) FROM nodes n
SELECT id FROM nodes WHERE id NOT IN (SELECT parent FROM nodes)
SELECT id FROM nodes WHERE id NOT IN (SELECT parent FROM nodes WHERE parent IS NOT NULL)
SELECT id, seq FROM events e WHERE NOT EXISTS (SELECT * FROM events l WHERE l.id = e.id AND l.seq > e.seq)
SELECT id FROM nodes n WHERE EXISTS (SELECT kind FROM events e WHERE e.id = n.id GROUP BY kind HAVING count(*) > 1)
SELECT id, seq FROM events WHERE (kind, depth) IN (SELECT kind, min(depth) FROM events GROUP BY kind)
SELECT id, seq FROM events WHERE (lower(kind), depth) IN (SELECT kind, min(depth) FROM events GROUP BY 1 ORDER BY 2)
SELECT kind, count(*) FROM events GROUP BY kind HAVING count(*) >= ALL (SELECT count(*) FROM events GROUP BY kind)
SELECT kind, (SELECT count(*) FROM events o WHERE o.kind <> e.kind) FROM events e GROUP BY kind
SELECT kind FROM events e GROUP BY kind HAVING max(depth) > (SELECT avg(depth) FROM events o WHERE o.kind = e.kind)
SELECT sum(CASE WHEN EXISTS (SELECT 1 FROM nodes c WHERE c.parent = n.id) THEN 1 END), sum(CASE WHEN EXISTS (SELECT 1 FROM events e WHERE e.id = n.id) THEN 1 END) FROM nodes n
SELECT (SELECT count(*) FROM nodes c WHERE c.parent = n.id) AS children, count(*) FROM nodes n GROUP BY children ORDER BY 1;
SELECT id IN (SELECT parent FROM nodes) AS forks, count(*) FROM nodes GROUP BY id IN (SELECT parent FROM nodes)
SELECT id FROM nodes n ORDER BY (SELECT count(*) FROM events e WHERE e.id = n.id) DESC, id LIMIT 5;
SELECT id, rank() OVER (ORDER BY (SELECT count(*) FROM events e WHERE e.id = n.id)) FROM nodes n
SELECT n.id, e.seq FROM nodes n LEFT JOIN events e ON e.id = n.id AND e.seq = (SELECT max(seq) FROM events l WHERE l.id = n.id)
SELECT n.id, e.seq FROM nodes n LEFT JOIN LATERAL (SELECT seq FROM events WHERE id = n.id ORDER BY seq DESC LIMIT 2) e ON true
SELECT DISTINCT ON (kind) kind, (SELECT count(*) FROM nodes c WHERE c.parent = e.id) FROM events e ORDER BY kind, id, seq;
SELECT id, n FROM nodes, LATERAL (SELECT count(*) AS n FROM events e, LATERAL (SELECT 1 FROM nodes c WHERE c.parent = e.id))
SELECT id, d FROM nodes, LATERAL (SELECT depth * 2 AS d)
SELECT id, word FROM events, unnest(«string_to_array¦string_split»(kind, 'a')) AS w (word)
SELECT kind, (SELECT count(*) FROM events WHERE time > t.mean) FROM (SELECT kind, avg(time / 3.0) AS mean FROM events GROUP BY kind) t
SELECT id FROM nodes n WHERE NOT EXISTS (SELECT 1 FROM (VALUES ('log'), ('fault')) k (kind) WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.id = n.id AND e.kind = k.kind))
SELECT id FROM nodes n WHERE EXISTS (SELECT 1 FROM (SELECT id, depth FROM nodes WHERE depth > n.depth ORDER BY id LIMIT 3) t WHERE (SELECT count(*) FROM events WHERE depth < t.depth) > 9)
SELECT bool_and(m = n) FROM (SELECT n, (SELECT count(*) FROM nodes WHERE depth < t.depth + t.luck) AS m FROM (SELECT depth, random() * 0.9 - 0.95 AS luck, rank() OVER (ORDER BY depth) - 1 AS n FROM nodes) t)
WITH sample AS (SELECT id FROM nodes ORDER BY random() LIMIT 5) SELECT count(*) FROM sample a JOIN sample b USING (id)
SELECT count(*) FILTER (WHERE luck >= 0.5) FROM (SELECT kind, random() AS luck FROM events GROUP BY kind «HAVING luck < 0.5)¦) WHERE luck < 0.5»
WITH RECURSIVE up (id, steps) AS (SELECT ID::«bigint unsigned¦ubigint», 0 UNION ALL SELECT parent, steps + 1 FROM up JOIN nodes USING (id) WHERE parent IS NOT NULL) SELECT * FROM up
WITH RECURSIVE r AS (SELECT id FROM nodes WHERE depth = 0 UNION ALL SELECT c.id FROM r JOIN nodes c ON c.parent = r.id WHERE NOT EXISTS (SELECT 1 FROM events e WHERE e.id = c.id AND kind = 'crash')) SELECT * FROM r
WITH RECURSIVE n AS (SELECT 1 AS i UNION ALL SELECT i + 1 FROM n WHERE i < (SELECT max(depth) FROM nodes)) SELECT i, (SELECT count(*) FROM nodes WHERE depth <= i) FROM n

-- Numbers
SELECT id«¦::hugeint» - parent, id % 10, id / 1000, id + 1, id * 1«¦::hugeint» FROM nodes
SELECT id >> 32, id & 255 FROM nodes WHERE id < 9223372036854775807
SELECT kind, row_number() OVER (PARTITION BY kind ORDER BY id, seq) - row_number() OVER (ORDER BY id, seq), row_number() OVER (ORDER BY id, seq) / 10, rank() OVER (ORDER BY id) * 0.5«¦::double» FROM events
SELECT sum(id::decimal(38, 0)), min(id), max(id), count(DISTINCT id), sum(id % 1000) FROM nodes
SELECT kind, round(100.0«¦::double» * count(*) / sum(count(*)) OVER (), 1) FROM events GROUP BY kind
SELECT round(avg(time), 2), round(avg(time)::numeric, 2)::double, floor(max(time) / 10.0«¦::double») * 10 FROM events
SELECT count(*) FROM nodes WHERE id > 1e18 AND id < 99999999999999999999 AND id <> -1 AND id IN (ID, 5.0, -3)
SELECT 9007199254740993 = 9007199254740992«.0¦», 9007199254740993.0::bigint, -9223372036854775808, 18446744073709551616 - 1
SELECT coalesce(parent, 0), coalesce(parent, -1), greatest(id, depth), CASE WHEN depth > 2 THEN id ELSE 0 END FROM nodes
SELECT id FROM nodes UNION SELECT -1
SELECT id = ANY([ID, 1]), 2 = ANY([time, 1]), 2 = ANY(array_append([time], 1)) FROM events
SELECT count(DISTINCT round((depth % 2 * 2 - 1) / 100«.0¦::double»)) FROM nodes
SELECT sum(x) OVER w, avg(x) OVER w, stddev(x) OVER w, var_pop(x) FILTER (WHERE seq = 0) OVER w FROM (SELECT *, CASE WHEN depth = 2 THEN 1e30 ELSE time END AS x FROM events) WINDOW w AS (ORDER BY depth, id, seq ROWS 2 PRECEDING)
SELECT avg(time) OVER (ORDER BY id, seq ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING), avg(time) OVER (PARTITION BY kind ORDER BY depth RANGE BETWEEN 2 FOLLOWING AND 3 FOLLOWING), stddev_pop(time) OVER (ORDER BY id, seq ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM events
WITH t AS (SELECT id«¦::hugeint» - parent AS x FROM nodes UNION ALL SELECT id - id FROM nodes) SELECT x + x FROM t
SELECT depth::int + 1, count(*) FROM nodes GROUP BY CAST(depth AS integer)
SELECT 7 / 2, -7 / 2, 7 % -2, -7 % 2, 7 / 2.0«¦::double», 1 + 2 || 'x'
SELECT 1::int2 + 1::int4 + 1::int8, 1::float4, 1::float8, true::bool, 'a'::«string¦text», 'a'::char, 1::«tinyint unsigned¦utinyint», 1::«smallint unsigned¦usmallint», 1::«int unsigned¦uinteger», 1::«integer unsigned¦uinteger», TIMESTAMP '2020-01-01' + '1 day'::interval

-- The optimizer's rules
SELECT count(*) FROM nodes a, events c, nodes b WHERE a.id = b.parent AND c.id = b.id
SELECT count(*) FROM nodes a, nodes b WHERE a.id = b.parent AND b.depth > 3 OR a.id = b.parent AND b.key IS NULL
SELECT n.id FROM nodes n LEFT JOIN events e ON e.id = n.id WHERE e.kind = 'crash'
SELECT count(*), max(depth) FROM events WHERE 1 = 0
SELECT * FROM (SELECT id FROM nodes ORDER BY id LIMIT 0) FULL JOIN (SELECT 1) ON true
SELECT kind, count(*) FROM events WHERE false GROUP BY ROLLUP (kind)
SELECT length(body), length(body) + 1 FROM events WHERE length(body) > 3
SELECT * FROM (SELECT 1 UNION ALL SELECT 2 UNION SELECT 2 UNION ALL SELECT 1) ORDER BY 1 LIMIT 3;

-- Fractions
SELECT (sum(time::decimal(38, 0)) / 8)::double, (sum(depth::decimal(12, 0)) / 8)::double, (count(*)::decimal(18, 0) * 100 / 8)::double, (try_cast(7 AS decimal(38, 0)) / 2)::double FROM events
WITH t AS (SELECT kind, sum(depth)::decimal(38, 0) AS x FROM events GROUP BY kind) SELECT (x / 8)::double, ((SELECT max(x) FROM t) / 8)::double, (SELECT (t.x / 8)::double FROM nodes WHERE depth = 0) FROM t
SELECT (y / 2)::double FROM (SELECT 1 UNION ALL SELECT x FROM (VALUES (7::decimal(38, 0))) v (x)) u (y)
SELECT (x / 2)::double FROM (SELECT unnest([7::decimal(38, 0)]) AS x)
SELECT (x / 2)::double, (y / 2)::bigint FROM (SELECT depth::decimal(38, 0) + 1 AS x, id % 100 + depth::decimal(38, 0)::bigint AS y FROM nodes)
SELECT median(x % 10), quantile_cont(x % 10, 0.25) FROM (VALUES (1::«bigint unsigned¦ubigint»), (2::«bigint unsigned¦ubigint»)) t (x)
SELECT lag(depth«¦::double», 1, 1.5) OVER w, lead(depth«¦::double», 2, -0.25) OVER w + 1, lag(depth«¦::decimal(30, 1)», 1, 0.5::decimal(2, 1)) OVER w, lag(id, 1, 0.0) OVER w FROM nodes WINDOW w AS (ORDER BY id)
SELECT try_cast(0.285 AS decimal(10, 2)), try_cast(1e30 AS decimal(10, 2)), try_cast(id AS double) > 0 FROM nodes
SELECT covar_pop(x, depth) OVER w, covar_samp(x, depth) OVER w FROM (SELECT *, CASE WHEN depth = 0 THEN 1e30 ELSE depth * depth + seq END AS x FROM events) WINDOW w AS (ORDER BY depth, seq ROWS 3 PRECEDING) QUALIFY depth > 3
SELECT «regr_slope(depth, time) OVER w¦nullif(regr_slope(depth, time) OVER w, 'nan')», «corr(depth, time) OVER w¦nullif(corr(depth, time) OVER w, 'nan')», regr_intercept(depth, time) OVER w, «regr_r2(depth, time) OVER w¦nullif(corr(depth, time) OVER w, 'nan') ** 2» FROM events WINDOW w AS (ORDER BY depth, time ROWS 3 PRECEDING)

-- Both zeros
SELECT id, count(*) OVER (PARTITION BY x), rank() OVER (ORDER BY x::real), count(DISTINCT x) OVER () FROM (SELECT id, round((depth % 2 * 2 - 1) / 100::double) AS x FROM nodes) ORDER BY x, id;
SELECT array_length(array_agg(DISTINCT x ORDER BY x)), array_agg(id ORDER BY x, id) FROM (SELECT id, round((depth % 2 * 2 - 1) / 100::double) AS x FROM nodes)
SELECT DISTINCT ON (seq) seq, id FROM events ORDER BY seq, round((depth % 2 * 2 - 1) / 100::double), id DESC;
SELECT count(*) FROM (SELECT x FROM (VALUES (round(-0.4::double)), (0::double)) t (x) EXCEPT ALL SELECT 0::double)
WITH RECURSIVE r (x) AS (SELECT 0::double UNION SELECT round(x - 0.4) FROM r) SELECT count(*) FROM r

-- Spellings
SELECT «encode(body::bytea, 'hex')¦lower(hex(body))», «decode(encode(body::bytea, 'base64'), 'base64')::text¦body» FROM events
SELECT TIMESTAMP '2020-01-01' + INTERVAL «-2¦'-2'» DAY, {'a': depth, 'B': key}['B'], «struct(depth AS d)¦{'d': depth}»['d'] FROM nodes
SELECT kind, array_agg(id ORDER BY abs(depth - (SELECT max(depth) / 2 FROM nodes)), id), string_agg(key, ',' ORDER BY (SELECT 1), id) FROM events GROUP BY kind
SELECT id FROM nodes WHERE depth IN ((SELECT max(depth) FROM nodes), 0) OR key NOT IN ((SELECT min(key) FROM nodes), (SELECT max(key) FROM nodes))

-- NaN, and floats beside other numbers
SELECT id, x > 1, rank() OVER (ORDER BY x), count(*) OVER (PARTITION BY x) FROM (SELECT id, CASE depth % 3 WHEN 0 THEN 0 * 'inf'::double WHEN 1 THEN -(depth * 0 * 'inf'::double) ELSE depth END AS x FROM nodes) ORDER BY x, id;
SELECT count(DISTINCT x), min(x), isnan(max(x)), count(*) FILTER (WHERE x IN (SELECT 'nan'::double)) FROM (SELECT CASE depth % 3 WHEN 0 THEN 0 * 'inf'::double WHEN 1 THEN 'nan'::double ELSE depth END AS x FROM nodes)
SELECT kind FROM events GROUP BY kind HAVING sum((depth % 2 - 0.5) * 'inf'::double) < 0
SELECT count(*) FROM nodes a JOIN nodes b ON a.id = (b.id::double)«¦::hugeint»
SELECT id FROM nodes n WHERE id > ALL (SELECT (id::double)«¦::hugeint» FROM nodes WHERE id = n.id)
SELECT id FROM nodes n WHERE depth > (SELECT avg(depth) FROM nodes WHERE id <= n.id) OR depth IN (SELECT depth / 2.0 FROM nodes WHERE parent = n.id)
SELECT depth FROM nodes EXCEPT ALL SELECT (depth / 2.0)«¦::double» FROM nodes
SELECT x::double FROM (SELECT depth::decimal(5, 1) AS x FROM nodes UNION SELECT depth / 3::double FROM nodes)
