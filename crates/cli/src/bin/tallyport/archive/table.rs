//! A Parquet file that is written a row at a time, and appears whole or not at all.

use std::{fs::File, path::Path, sync::Arc};

use anyhow::{Context, Result, bail};
use parquet::{
    basic::{Compression, ZstdLevel},
    column::writer::ColumnWriter,
    data_type::ByteArray,
    file::{
        metadata::{KeyValue, ParquetMetaDataReader},
        properties::WriterProperties,
        writer::SerializedFileWriter,
    },
    schema::parser::parse_message_type,
};
use tallyport::durable::Draft;
use tallyport_protocol::format;

use super::destination::Destination;

/// The rows that are held in memory, and then written as one row group.
const GROUP_ROWS: usize = 65_536;

/// The key of a file's format in its metadata.
const FORMAT_KEY: &str = "tallyport_format";

/// The key of the number of decimals that its minor units stand for.
const EXPONENT_KEY: &str = "tallyport_exponent";

/// The format that a file names, if it is such a table. One of format 1 names only itself.
pub fn format_of(path: &Path) -> Option<u32> {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(&File::open(path).ok()?).ok()?;
    let file = metadata.file_metadata();
    match file.key_value_metadata().into_iter().flatten().find(|it| it.key == FORMAT_KEY) {
        Some(named) => named.value.as_ref()?.parse().ok(),
        None => (path.file_stem()? == file.schema().name()).then_some(1),
    }
}

/// What a column holds.
#[derive(Clone, Copy)]
pub enum Kind {
    /// Below 2^63, as every amount and count is.
    Number,
    /// Any number of 64 bits.
    Unsigned,
    /// A number of milliseconds since the Unix epoch.
    Time,
    Text,
}

/// One value of a row.
pub enum Cell {
    Null,
    Number(u64),
    Text(String),
}

impl Cell {
    pub fn number(number: impl Into<u64>) -> Self {
        Self::Number(number.into())
    }

    pub fn text(text: impl ToString) -> Self {
        Self::Text(text.to_string())
    }
}

#[derive(Default)]
struct Column {
    /// 1 for each row that has a value, and 0 for each that has none.
    is_present: Vec<i16>,
    numbers: Vec<i64>,
    texts: Vec<ByteArray>,
}

pub struct Table<const COLUMNS: usize> {
    name: &'static str,
    writer: SerializedFileWriter<Draft>,
    columns: [Column; COLUMNS],
    rows: usize,
}

impl<const COLUMNS: usize> Table<COLUMNS> {
    /// Begins `NAME.parquet` in `folder`.
    pub fn create(
        folder: &Path,
        name: &'static str,
        columns: [(&str, Kind); COLUMNS],
    ) -> Result<Self> {
        let fields = columns.map(|(name, kind)| match kind {
            Kind::Number => format!("optional int64 {name};"),
            Kind::Unsigned => format!("optional int64 {name} (integer(64, false));"),
            Kind::Time => format!("optional int64 {name} (timestamp(millis, true));"),
            Kind::Text => format!("optional binary {name} (string);"),
        });
        let schema = parse_message_type(&format!("message {name} {{ {} }}", fields.concat()))?;
        let properties =
            WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
        let file =
            Draft::new(folder).with_context(|| format!("cannot write in {}", folder.display()))?;
        Ok(Self {
            name,
            writer: SerializedFileWriter::new(file, schema.into(), Arc::new(properties.build()))?,
            columns: columns.map(|_| Column::default()),
            rows: 0,
        })
    }

    pub fn push(&mut self, row: [Cell; COLUMNS]) -> Result<()> {
        for (column, cell) in self.columns.iter_mut().zip(row) {
            column.is_present.push((!matches!(cell, Cell::Null)).into());
            match cell {
                Cell::Null => {}
                Cell::Number(number) => column.numbers.push(number.cast_signed()),
                Cell::Text(text) => column.texts.push(text.into_bytes().into()),
            }
        }
        self.rows += 1;
        if self.rows.is_multiple_of(GROUP_ROWS) { self.write_group() } else { Ok(()) }
    }

    /// Hands the file over, and returns the table's name and its number of rows.
    pub fn finish(mut self, out: &mut Destination) -> Result<(&'static str, u64)> {
        if !self.rows.is_multiple_of(GROUP_ROWS) {
            self.write_group()?;
        }
        self.writer
            .append_key_value_metadata(KeyValue::new(FORMAT_KEY.into(), format::FIRST.to_string()));
        self.writer.append_key_value_metadata(KeyValue::new(
            EXPONENT_KEY.into(),
            out.exponent.to_string(),
        ));
        out.add(format!("{}.parquet", self.name), self.writer.into_inner()?)?;
        Ok((self.name, self.rows as u64))
    }

    fn write_group(&mut self) -> Result<()> {
        let mut group = self.writer.next_row_group()?;
        for Column { is_present, numbers, texts } in self.columns.iter_mut().map(std::mem::take) {
            let mut column = group.next_column()?.context("the schema has each column")?;
            let levels = Some(&is_present[..]);
            match column.untyped() {
                ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&numbers, levels, None)?,
                ColumnWriter::ByteArrayColumnWriter(it) => it.write_batch(&texts, levels, None)?,
                _ => bail!("the schema has no such column"),
            };
            column.close()?;
        }
        Ok(group.close().map(drop)?)
    }
}
