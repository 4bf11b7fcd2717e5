-- Decides whether an unrouted UPDATE or DELETE is limited to one shard key. After a partial cutover any other one can miss
-- a row that only a shard has. A trigger has no parse tree, so these functions read the client's text. They recognize the
-- common forms, and return false for all others, which the client can repeat after check_key.
-- They run as the application, whose search_path resolves the names. The script is idempotent.

-- Returns the tokens of sql_text without comments, each between spaces, and then a semicolon. A literal or parameter becomes 0,
-- a quoted identifier a quotation mark and hexadecimal digits, and a bracket a parenthesis.
-- The token $ means that the later ones are unreliable.
CREATE OR REPLACE FUNCTION {meta}.tokenize_sql(sql_text text) RETURNS text LANGUAGE plpgsql STABLE AS $body$
DECLARE
  word_character constant text := $re$[^\u0001-\u002f\u003a-\u0040\u005b-\u005e\u0060\u007b-\u007f]$re$;
  token_pattern constant text := concat_ws('|', $re$--[^\n\r]*$re$, $re$/\*(?:[^*]|\*+[^*/])*\*+/$re$,
    $re$'(?:[^']|'')*'$re$, $re$[eE]'(?:[^'\\]|''|\\.)*'$re$, $re$[$][$](?:[^$]|[$][^$])*[$][$]$re$, '[$][0-9]+', '[0-9]+[.][0-9]+',
    '"(?:[^"]|"")*"', format('%s(?:%1$s|[$])*', word_character), $re$\S$re$);
BEGIN
  RETURN (SELECT ' ' || string_agg(CASE
      WHEN starts_with(token, '--') THEN NULL
      WHEN starts_with(token, '/*') THEN CASE WHEN strpos(substr(token, 3), '/*') > 0 THEN '$' END
      WHEN starts_with(token, '"') THEN '"' || encode(convert_to(token, getdatabaseencoding()), 'hex')
      WHEN starts_with(token, '''') AND strpos(token, chr(92)) > 0 AND current_setting('standard_conforming_strings') = 'off' THEN '$'
      WHEN left(token, 2) ~ '^(?:[0-9]|[eE]?''|[$].)' THEN '0'
      ELSE translate(lower(token), '[]', '()') END, ' ' ORDER BY token_index) || ' ; '
    FROM regexp_matches(sql_text COLLATE "C", token_pattern, 'g') WITH ORDINALITY matched(captures, token_index),
      LATERAL (SELECT captures[1]) captured(token));
END
$body$;

-- Removes from tokens the parentheses around conjunctions within a conjunction, and replaces all others and their
-- contents with the token ?. Returns NULL if they are nested too deeply.
CREATE OR REPLACE FUNCTION {meta}.remove_parentheses(tokens text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $body$
BEGIN
  FOR pass_number IN 1..64 LOOP
    IF strpos(tokens, '(') = 0 THEN
      RETURN tokens;
    END IF;
    tokens := coalesce(
      nullif(regexp_replace(tokens, '[(][^()]* (?:or|case|select|values|table) [^()]*[)]', '?', 'g'), tokens),
      nullif(regexp_replace(tokens, ' (where|and|[(]) [(] ([^()]*) [)](?= (?:and|returning|[);]) )', $re$ \1 \2$re$, 'g'), tokens),
      regexp_replace(tokens, '[(][^()]*[)]', '?', 'g'));
  END LOOP;
  RETURN NULL;
END
$body$;

-- Returns the identifier that a token stands for.
CREATE OR REPLACE FUNCTION {meta}.decode_name(token text) RETURNS text LANGUAGE sql STABLE
  RETURN CASE WHEN starts_with(token, '"') THEN (parse_ident(convert_from(decode(substr(token, 2), 'hex'), getdatabaseencoding())))[1]
    ELSE token END;

-- Returns the relation whose name, with or without a schema, is tokens, or NULL.
CREATE OR REPLACE FUNCTION {meta}.resolve_relation(tokens text) RETURNS regclass LANGUAGE plpgsql STABLE AS $body$
BEGIN
  RETURN to_regclass(string_agg(quote_ident({meta}.decode_name(token)), '.')) FROM string_to_table(tokens, ' . ') token;
END
$body$;

-- Reports whether one value for each of column_names limits target to rows of one shard key.
-- fenced_table is the split table or one of its partitions. target may also be a view of them.
CREATE OR REPLACE FUNCTION {meta}.determines_shard_key(fenced_table regclass, target regclass, column_names text[]) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT AS $body$
DECLARE
  view_parts text[];
BEGIN
  IF target = fenced_table OR pg_partition_root(target) = pg_partition_root(fenced_table) THEN
    -- A key such as (id, shard key) usually extends an id by which applications and operators keep naming one row.
    RETURN {shard_key_literal} = ANY(column_names) OR EXISTS (SELECT FROM pg_catalog.pg_index
      WHERE indrelid = target AND indisprimary AND (indkey::int2[])[0:indnkeyatts - 1]
        <@ ARRAY(SELECT attnum FROM pg_catalog.pg_attribute WHERE attrelid = target AND (attname::text = ANY(column_names)
          OR attname = {shard_key_literal} AND attnum <> indkey[0] AND EXISTS (SELECT FROM pg_catalog.pg_attribute id
            WHERE id.attrelid = target AND id.attnum = indkey[0] AND id.atttypid = ANY('{int4, int8, uuid}'::regtype[])))));
  END IF;
  view_parts := regexp_match({meta}.remove_parentheses({meta}.tokenize_sql(pg_get_viewdef(target))),
    '^ select (.*) from (?:only )?((?:[^ ]+ [.] )?[^ ]+)(?: [^ ]+)? (?:where |; )');
  RETURN {meta}.determines_shard_key(fenced_table, {meta}.resolve_relation(view_parts[2]), ARRAY(
    SELECT {meta}.decode_name(names[1]) FROM string_to_table(view_parts[1], ' , ') item,
      regexp_match(item, '^(?:[^ ]+ [.] )?([^ ]+)(?: as ([^ ]+))?$') names
    WHERE {meta}.decode_name(coalesce(names[2], names[1])) = ANY(column_names)));
END
$body$;

-- Reports whether the condition of an UPDATE or DELETE is a conjunction that equates the shard key, or each column of the
-- primary key, with a constant. tokens follows the statement's keywords, and has no parentheses.
CREATE OR REPLACE FUNCTION {meta}.has_single_key_condition(fenced_table regclass, tokens text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $body$
DECLARE
  target text := substring(tokens FROM '^(?:[^ ]+ [.] )?[^ ]+');
  target_alias text := substring(substr(tokens, length(target) + 1) FROM '^ (?:as )?(?!(?:set|using|where) )([^ ]+) ');
  condition text := rtrim(split_part(split_part(tokens, ' where ', 2), ' returning ', 1));
BEGIN
  RETURN ' ' || condition !~ ' (?:or|case) ' AND (starts_with(condition, 'current of ') OR (
    SELECT bool_or(names[2] = 'ctid')
      OR {meta}.determines_shard_key(fenced_table, {meta}.resolve_relation(target), array_agg({meta}.decode_name(names[2])))
    FROM string_to_table(condition, ' and ') term,
      regexp_match(CASE WHEN starts_with(term, '0 = ') THEN substr(term, 5) || ' = 0' ELSE term END,
        '^(?:(?:[^ ]+ [.] )?([^ ]+) [.] )?([^ ]+) = 0$') names
    WHERE names[1] IS NULL
      OR {meta}.decode_name(names[1]) = {meta}.decode_name(coalesce(target_alias, split_part(target, ' ', -1)))) IS TRUE);
END
$body$;

-- Reports whether each UPDATE and DELETE in sql_text is known to be limited to one shard key of fenced_table.
CREATE OR REPLACE FUNCTION {meta}.has_single_key_statements(fenced_table regclass, sql_text text) RETURNS boolean
LANGUAGE plpgsql STABLE AS $body$
DECLARE
  -- An upsert changes only the rows that it names, and a locking clause changes none.
  tokens text := regexp_replace({meta}.tokenize_sql(sql_text), ' (?:do|for|for no key) update ', ' ? ', 'g');
  unchecked_count int := regexp_count(tokens, ' (?:update|delete|merge|execute)(?= )');
  statement_tokens text;
BEGIN
  -- A keyword after a dot is a column's name.
  IF tokens ~ ' (?:[$]|[.] (?:where|and|returning)) ' THEN
    RETURN false;
  ELSIF unchecked_count = 0 THEN
    -- Otherwise a rule has added the statement.
    RETURN strpos(tokens, ' on conflict ') > 0;
  END IF;
  tokens := regexp_replace(tokens, ' 0(?: : : [a-z0-9_]+(?: varying)?)+ ', ' 0 ', 'g');
  tokens := regexp_replace(tokens, ' (?:(?:in|=) [(] (?:- )?0 [)]|= - 0|= cast [(] 0 as [a-z0-9_]+ [)]) ', ' = 0 ', 'g');
  FOR statement_tokens IN SELECT captures[1]
    FROM regexp_matches({meta}.remove_parentheses(tokens), ' (?:update|delete from) (?:only )?([^;]*)', 'g') captures
  LOOP
    EXIT WHEN {meta}.has_single_key_condition(fenced_table, statement_tokens) IS NOT TRUE;
    unchecked_count := unchecked_count - 1;
  END LOOP;
  RETURN unchecked_count = 0;
END
$body$;

-- Is has_single_key_statements for the statement whose trigger calls it. Returns false if a function or another trigger
-- runs that statement, because current_query() is then not its text. It also does for a text of over 32 KiB,
-- whose parsing would hold the transaction's locks for long enough to fail a handoff.
CREATE OR REPLACE FUNCTION {meta}.is_single_key_statement(fenced_table regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS $body$
DECLARE
  call_stack text;
  -- Without the setting, each statement of a long script would parse the whole script.
  query_hash text := hashtextextended(current_query() COLLATE "C", 0);
BEGIN
  GET DIAGNOSTICS call_stack = PG_CONTEXT;
  IF regexp_count(call_stack, chr(10)) > 1 OR octet_length(current_query()) > 32768 THEN
    RETURN false;
  ELSIF current_setting('{meta}.single_key_query', true) = query_hash THEN
    RETURN true;
  ELSIF {meta}.has_single_key_statements(fenced_table, current_query()) THEN
    RETURN set_config('{meta}.single_key_query', query_hash, true) IS NOT NULL;
  END IF;
  RETURN false;
END
$body$;

GRANT EXECUTE ON FUNCTION {meta}.tokenize_sql, {meta}.remove_parentheses, {meta}.decode_name, {meta}.resolve_relation,
  {meta}.determines_shard_key, {meta}.has_single_key_condition, {meta}.has_single_key_statements, {meta}.is_single_key_statement TO PUBLIC;
