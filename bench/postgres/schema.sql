-- A ledger as a careful PostgreSQL user would write it. psql supplies :accounts,
-- :opening and :pockets.

-- A row stays locked until its commit reaches a quorum, so a popular row would cap
-- the whole ledger. What an account receives therefore goes into rows of its own:
-- pocket 0 for imports, which then never block a payment, and pockets from 1 for
-- payments. The 100 most popular accounts have many.
CREATE TABLE accounts (
    id      int PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0)
) WITH (fillfactor = 50); -- Room for updates within the page, which touch no index.

CREATE TABLE pockets (
    account int,
    pocket  int,
    amount  bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (account, pocket)
) WITH (fillfactor = 50);

-- Each id's first outcome, refusals too. With its indexes it is also the history.
CREATE TABLE payments (
    id     uuid PRIMARY KEY,
    payer  int NOT NULL,
    payee  int NOT NULL,
    amount bigint NOT NULL CHECK (amount > 0),
    at     timestamptz NOT NULL DEFAULT now(),
    paid   boolean NOT NULL DEFAULT true
);
CREATE INDEX ON payments (payer, at);
CREATE INDEX ON payments (payee, at);

CREATE TABLE imports (
    source int,
    payee  int NOT NULL,
    index  bigint,
    amount bigint NOT NULL CHECK (amount > 0),
    at     timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (source, index)
);
CREATE INDEX ON imports (payee, at);

INSERT INTO accounts SELECT id, :opening FROM generate_series(1, :accounts) id;
INSERT INTO pockets SELECT id, generate_series(0, CASE WHEN id <= 100 THEN :pockets ELSE 1 END) FROM accounts;

CREATE FUNCTION balance(p_account int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT balance FROM accounts WHERE id = p_account)
         + (SELECT sum(amount) FROM pockets WHERE account = p_account);
END $$;

-- gather empties an account's pockets into its balance.
CREATE FUNCTION gather(p_account int) RETURNS void LANGUAGE sql AS $$
    SELECT FROM accounts WHERE id = p_account FOR UPDATE;
    SELECT FROM pockets WHERE account = p_account ORDER BY pocket FOR UPDATE;
    UPDATE accounts SET balance = balance(id) WHERE id = p_account;
    UPDATE pockets SET amount = 0 WHERE account = p_account;
$$;

-- pay returns whether the payment was made, now or when its id was first seen.
-- The contended row comes last, so that it is locked as briefly as possible.
CREATE FUNCTION pay(p_id uuid, p_payer int, p_payee int, p_pocket int, p_amount bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO payments VALUES (p_id, p_payer, p_payee, p_amount) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN (SELECT paid FROM payments WHERE id = p_id);
    END IF;
    LOOP
        UPDATE accounts SET balance = balance - p_amount WHERE id = p_payer AND balance >= p_amount;
        EXIT WHEN FOUND;
        IF coalesce(balance(p_payer), 0) < p_amount THEN
            UPDATE payments SET paid = false WHERE id = p_id;
            RETURN false;
        END IF;
        PERFORM gather(p_payer);
    END LOOP;
    UPDATE pockets SET amount = amount + p_amount WHERE account = p_payee AND pocket = p_pocket;
    IF NOT FOUND THEN RAISE 'no such payee'; END IF;
    RETURN true;
END $$;

-- import credits those of a run of exports that it has not seen. They are made up
-- here, so nothing is sent, parsed or verified. The payee is drawn from a
-- continuous stand-in for Zipf's law with exponent 1.1.
CREATE FUNCTION import(p_source int, p_first bigint, p_count int, p_accounts int)
RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off AS $$
DECLARE
    spread float8 := 1 - (p_accounts / 0.56) ^ -0.1;
    payees int[];
    totals bigint[];
BEGIN
    WITH fresh AS (
        INSERT INTO imports
        SELECT p_source, round(0.56 * (1 - random() * spread) ^ -10), index, 1 + index % 5000
        FROM generate_series(p_first, p_first + p_count - 1) index
        ON CONFLICT DO NOTHING
        RETURNING payee, amount
    )
    SELECT array_agg(payee ORDER BY payee), array_agg(total ORDER BY payee) INTO payees, totals
    FROM (SELECT payee, sum(amount) AS total FROM fresh GROUP BY payee) t;

    -- The settings above force a loop over the sorted array, so that two importers
    -- lock in the same order.
    UPDATE pockets SET amount = amount + t.total
    FROM unnest(payees, totals) t (payee, total) WHERE account = t.payee AND pocket = 0;
END $$;
