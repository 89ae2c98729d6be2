-- Room on each page lets an update stay there, and leave the index alone.
CREATE TABLE accounts (id bigint NOT NULL, balance bigint NOT NULL) WITH (fillfactor = 85);

-- One id has one outcome.
CREATE TABLE outcomes (id bigint PRIMARY KEY, committed boolean NOT NULL);

-- Applies all the changes, or none if an account is unknown or would be overdrawn. The accounts
-- must be ascending, so that locks are taken in one order and nothing deadlocks.
CREATE FUNCTION transfer(transfer_id bigint, account_ids bigint[], changes bigint[])
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO outcomes VALUES (transfer_id, true) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN (SELECT committed FROM outcomes WHERE id = transfer_id);
    END IF;
    FOR leg IN 1 .. cardinality(account_ids) LOOP
        UPDATE accounts SET balance = balance + changes[leg]
        WHERE id = account_ids[leg] AND balance + changes[leg] >= 0;
        IF NOT FOUND THEN
            -- Undoing a decline by hand spares every other transfer a subtransaction.
            FOR applied IN 1 .. leg - 1 LOOP
                UPDATE accounts SET balance = balance - changes[applied]
                WHERE id = account_ids[applied];
            END LOOP;
            UPDATE outcomes SET committed = false WHERE id = transfer_id;
            RETURN false;
        END IF;
    END LOOP;
    RETURN true;
END $$;
