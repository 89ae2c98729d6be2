//! XML as a small tree, read within bounds and written so that any text stays text.
//!
//! There is no DTD, and so no entity but XML's own five. Nothing that a document names is ever opened.

use std::{fmt::Display, io};

use quick_xml::{
    NsReader, Writer, XmlVersion,
    escape::resolve_xml_entity,
    events::{BytesDecl, BytesStart, BytesText, Event},
    name::{Namespace, NamespaceResolver, ResolveResult},
};

/// The deepest element that is supported is the seventh.
const MAX_DEPTH: usize = 16;

/// Of one element, with its declarations of namespaces.
const MAX_ATTRIBUTES: usize = 8;

/// A message's namespace is this and its name, such as `pacs.008.001.08`.
const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";

/// Every element's is compared with the document's, so a long one would cost the square of a message's size.
const MAX_NAMESPACE_BYTES: usize = 256;

const SCHEMA_INSTANCE: Namespace = Namespace("http://www.w3.org/2001/XMLSchema-instance");

type Error = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Debug, Default)]
pub struct Element {
    /// Without its prefix. One of another namespace than the document's has a name that no message has.
    pub name: String,
    pub attributes: Vec<(String, String)>,
    pub text: String,
    pub children: Vec<Element>,
}

/// The element at the start of `path`, such as `Rsn/Cd`, with `text` at its end.
pub fn leaf(path: &str, text: impl Display) -> Option<Element> {
    Some(nested(path, Element { text: legal(&text.to_string()), ..Element::default() }))
}

/// The same with children. It is left out if all of them are.
pub fn branch(path: &str, children: impl IntoIterator<Item = Option<Element>>) -> Option<Element> {
    let children = Vec::from_iter(children.into_iter().flatten());
    (!children.is_empty()).then(|| nested(path, Element { children, ..Element::default() }))
}

fn nested(path: &str, last: Element) -> Element {
    let Some((name, rest)) = path.split_once('/') else {
        return Element { name: path.to_owned(), ..last };
    };
    Element { name: name.to_owned(), children: vec![nested(rest, last)], ..Element::default() }
}

/// Replaces the characters that XML cannot hold, even escaped.
pub fn legal(text: &str) -> String {
    text.replace(is_illegal, "\u{fffd}")
}

fn is_illegal(character: char) -> bool {
    !matches!(character, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

/// The message's name, and its `Document`.
pub fn read(bytes: &[u8]) -> Result<(String, Element), Error> {
    let mut reader = NsReader::from_str(str::from_utf8(bytes).or(Err("it is not UTF-8"))?);
    reader.config_mut().expand_empty_elements = true;
    reader.config_mut().check_comments = true;
    // The first stands for what is outside the root.
    let (mut current, mut parents) = (Element::default(), Vec::new());
    let mut namespace = None;
    loop {
        match reader.read_event()? {
            Event::Start(_) if parents.len() == MAX_DEPTH => {
                Err(format!("it is nested more than {MAX_DEPTH} deep"))?;
            }
            Event::Start(tag) => {
                let child = open(&tag, reader.resolver(), &mut namespace)?;
                parents.push(std::mem::replace(&mut current, child));
            }
            Event::End(_) if current.text.contains(is_illegal) => {
                Err("it has a character that XML forbids")?;
            }
            Event::End(_) => {
                let parent = parents.pop().ok_or("it closes an element that is not open")?;
                let child = std::mem::replace(&mut current, parent);
                current.children.push(child);
            }
            Event::Text(text) => current.text += &text.xml10_content(),
            Event::CData(text) => current.text += &text.xml10_content(),
            Event::GeneralRef(entity) => match entity.resolve_char_ref()? {
                Some(character) => current.text.push(character),
                None => current.text += resolve_xml_entity(&entity).ok_or("it has an entity")?,
            },
            Event::Decl(declaration) => {
                let encoding = declaration.encoding().transpose()?;
                if encoding.is_some_and(|it| !it.eq_ignore_ascii_case("UTF-8")) {
                    Err("it is not UTF-8")?;
                }
            }
            Event::DocType(_) => Err("it has a DOCTYPE")?,
            Event::PI(_) => Err("it has a processing instruction")?,
            Event::Comment(_) => {}
            Event::Empty(_) => unreachable!("the reader expands it"),
            Event::Eof if parents.is_empty() => break,
            Event::Eof => Err("it is cut short")?,
        }
    }
    let root = current.children.pop().filter(|it| it.name == "Document" && current.is_empty());
    let name = namespace.as_deref().and_then(|it| it.strip_prefix(NAMESPACE)).map(str::to_owned);
    Ok(name.zip(root).ok_or(format!("it is not one Document in a namespace {NAMESPACE}…"))?)
}

/// The element that a tag opens. The root gives the document its namespace.
fn open(
    tag: &BytesStart,
    resolver: &NamespaceResolver,
    document: &mut Option<String>,
) -> Result<Element, Error> {
    let (namespace, name) = resolver.resolve_element(tag.name());
    let namespace = Option::<Namespace>::try_from(namespace)?.map_or("", Namespace::into_inner);
    if namespace.len() > MAX_NAMESPACE_BYTES {
        Err(format!("a namespace has more than {MAX_NAMESPACE_BYTES} bytes"))?;
    }
    let is_own = document.get_or_insert_with(|| namespace.to_owned()) == namespace;
    let name = format!("{}{}", if is_own { "" } else { "foreign:" }, name.into_inner());
    let mut element = Element { name, ..Element::default() };
    for (index, attribute) in tag.attributes().enumerate() {
        if index == MAX_ATTRIBUTES {
            Err(format!("an element has more than {MAX_ATTRIBUTES} attributes"))?;
        }
        let attribute = attribute?;
        let (namespace, name) = resolver.resolve_attribute(attribute.key);
        let is_hint = namespace == ResolveResult::Bound(SCHEMA_INSTANCE)
            && name.into_inner() == "schemaLocation";
        let value = attribute.normalized_value(XmlVersion::Implicit1_0)?;
        if !is_hint && attribute.key.as_namespace_binding().is_none() {
            element.attributes.push((attribute.key.0.to_owned(), value.into_owned()));
        }
    }
    Ok(element)
}

/// The file of the message that has this name and this body.
pub fn write(name: &str, body: Option<Element>) -> Vec<u8> {
    let mut document = branch("Document", [body]).expect("every message has a header");
    document.attributes.push(("xmlns".to_owned(), format!("{NAMESPACE}{name}")));
    let mut writer = Writer::new_with_indent(Vec::new(), b' ', 1);
    (writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None))))
        .and_then(|()| document.write(&mut writer))
        .expect("it is written to memory");
    writer.into_inner()
}

impl Element {
    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        self.children.is_empty() && self.attributes.is_empty() && self.text.trim_ascii().is_empty()
    }

    /// Removes the first element at `path`, and any parent which that leaves empty.
    pub fn take(&mut self, path: &str) -> Option<Self> {
        let (name, rest) = path.split_once('/').unwrap_or((path, ""));
        let index = self.children.iter().position(|child| child.name == name)?;
        if rest.is_empty() {
            return Some(self.children.remove(index));
        }
        let taken = self.children[index].take(rest)?;
        if self.children[index].is_empty() {
            self.children.remove(index);
        }
        Some(taken)
    }

    /// Removes every child that has this name.
    pub fn take_all(&mut self, name: &str) -> Vec<Self> {
        self.children.extract_if(.., |child| child.name == name).collect()
    }

    fn write(&self, writer: &mut Writer<Vec<u8>>) -> io::Result<()> {
        let attributes = self.attributes.iter().map(|(name, value)| (&**name, &**value));
        let tag = writer.create_element(&self.name).with_attributes(attributes);
        match &self.children[..] {
            [] => tag.write_text_content(BytesText::new(&self.text))?,
            all => {
                tag.write_inner_content(|it| all.iter().try_for_each(|child| child.write(it)))?
            }
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_text_comes_back_as_text_but_for_what_xml_forbids() {
        let text = " </A><B x='1'>&amp; ]]> \"é\"\r\n\t";
        let (_, mut document) = read(&write("m", leaf("A", format!("{text}\0\u{ffff}")))).unwrap();
        assert_eq!(document.take("A").unwrap().text, format!("{text}\u{fffd}\u{fffd}"));
        assert!(document.is_empty());
    }

    #[test]
    fn no_part_of_a_document_passes_for_a_whole_one() {
        let file = write("m", branch("A", [leaf("B/C", "é & e"), leaf("D", 1)]));
        assert!((0..file.len()).all(|end| read(&file[..end]).is_err()));
        assert!(read(&["\u{feff}".as_bytes(), &file].concat()).is_ok());
        for more in [&b"x"[..], b"<A/>", &file] {
            assert!(read(&[&file, more].concat()).is_err());
        }
    }
}
